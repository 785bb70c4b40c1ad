package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.arcstore.controller.split.ArcReport;
import io.arcstore.controller.split.RequestedSplit;
import io.arcstore.controller.split.RootSplitter;
import io.arcstore.controller.split.SplitProposal;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestedSplitTest extends Scenario {
    @Test
    void reportFromBeforeTheWritesDoesNotRefuseAnEqualSplit() {
        ReplicaStatus staleStatus = Objects.requireNonNull(
                Objects.requireNonNull(inspector.findReplica("n1", ARC_ID)).findStatus());
        assertThat(staleStatus.usage().documentCount()).isZero();
        client.put(BILLING, NEW_VALUE).awaitValue();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        Topology topology = cluster.getTopology();
        List<SplitProposal> proposals = new ArrayList<>();
        RootSplitter splitter =
                new RootSplitter(getLoop("n6"), (_, request, _, _) -> fail("unexpected " + request), proposals::add);

        boolean isComplete = new RequestedSplit(topology, ROOT, proposals::add)
                .advanceToPartitions(2, _ -> Optional.of(new ArcReport(staleStatus, 0)), splitter);

        Interval root = Interval.ofRootHash(PositionCodec.encode(
                Coordinate.parse(ROOT), topology.getSettings().rootDepths()));
        assertThat(isComplete).isFalse();
        assertThat(proposals)
                .map(proposal -> proposal.factory().apply(7L, 8L))
                .containsExactly(new Split.RangeSplit(7, 8, List.of(root.start(), root.end())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "2026", "10000000000000000000"})
    void emptyTailBehindAStripedChildCanBeStriped(String child) {
        operator.requestStripeSplit(ROOT + "/" + child, 2).awaitValue();
        cluster.awaitHealthy();

        assertThat(IntStream.range(0, 5).anyMatch(_ -> advanceToStripes()))
                .as("the split is complete")
                .isTrue();
        assertThat(inspector
                        .getArc(ROOT + "/" + child.substring(0, child.length() - 1)
                                + (child.equals("orders") ? "z" : "9"))
                        .extent()
                        .stripe())
                .isNotNull();
    }

    @Test
    void stripesAfterTheLargestNumberIncludeTheFirstTextIds() {
        operator.requestStripeSplit(ROOT + "/" + "9".repeat(20), 2).awaitValue();
        cluster.awaitHealthy();

        assertThat(IntStream.range(0, 5).anyMatch(_ -> advanceToStripes())).isTrue();
        assertThat(inspector.getArc(ROOT + "/01ARZ3NDEK").extent().stripe()).isNotNull();
    }

    private boolean advanceToStripes() {
        cluster.runFor(SECOND);
        return operator.callController(new ControllerRequest.SplitRoot(ROOT, new ControllerRequest.Stripes(2)))
                .awaitValue()
                .requireType(ControllerResponse.SplitProgress.class)
                .isComplete();
    }
}
