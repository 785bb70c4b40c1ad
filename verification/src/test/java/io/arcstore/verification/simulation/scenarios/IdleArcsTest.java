package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdleArcsTest extends Scenario {
    private static final int ARC_COUNT = 2000;
    /** An election, the two membership changes of a demotion, and a transfer of the leadership. */
    private static final int MAX_MESSAGES_PER_ARC = 40;

    private long messageCount;

    IdleArcsTest() {
        super(ClusterConfig.of(6, ARC_COUNT));
    }

    @Test
    void stoppingANodeCostsBoundedMessagesAndThenNone() {
        cluster.getNetwork()
                .addObserver(envelope -> messageCount += envelope.carries(PeerMessage.Consensus.class) ? 1 : 0);
        long affectedCount = inspector.listReplicas("n1").size();

        cluster.getNode("n1").cutPower();
        cluster.runFor(DEMOTION_NANOS + 5 * SECOND);

        assertThat(messageCount).isBetween(affectedCount, MAX_MESSAGES_PER_ARC * affectedCount);
        assertThat(cluster.getTopology().getPlacements())
                .allMatch(placement -> inspector.findLeader(placement.arc().id()) != null);
        messageCount = 0;
        cluster.runFor(3 * SECOND);
        assertThat(messageCount).isZero();
    }

    @Test
    void aNodeSpreadsItsElectionsOverSeveralTicks() {
        Map<String, Set<Long>> campaigningArcIds = new HashMap<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof PeerMessage.Consensus consensus
                    && consensus.message() instanceof RaftMessage.VoteRequest request
                    && request.isPreVote()) {
                campaigningArcIds
                        .computeIfAbsent(envelope.senderId(), _ -> new HashSet<>())
                        .add(consensus.arcId());
            }
        });
        IntSummaryStatistics electionCounts = new IntSummaryStatistics();

        cluster.getNode("n1").kill();
        for (int step = 0; step < 400; step++) {
            cluster.runFor(SECOND / 200);
            campaigningArcIds.values().forEach(arcIds -> electionCounts.accept(arcIds.size()));
            campaigningArcIds.clear();
        }

        assertThat(electionCounts.getMax()).isBetween(1, 256);
    }
}
