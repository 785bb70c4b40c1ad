package io.arcstore.verification.simulation.scenarios;

import io.arcstore.model.Release;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The base of scripts on a cluster that has change sets. {@link #PROFILE} holds a counter. */
abstract class ChangeSetScenario extends Scenario {
    ChangeSetScenario() {
        super(ClusterConfig.of(6, 1).withOptions(OPTIONS).withRelease(Release.WITH_UNFINISHED_FEATURES));
    }

    /** Returns an increment of the counter, which must stay at or above 0. */
    static Mutation createIncrement(int amount) {
        return Mutation.increment(
                PROFILE, new Mutation.Increment("count", amount, 0, Integer.MAX_VALUE, /* createsDocument= */ false));
    }

    static String formatCounter(int count) {
        return "{\"count\":" + count + "}";
    }

    static Reply<WriteResult> sendBatch(SimulatedClient sender, Mutation... mutations) {
        return sender.executeBatch(List.of(mutations), null);
    }

    /** Returns the sum of the first operation of each batch. */
    static List<Integer> awaitCounterValues(List<Reply<WriteResult>> replies) {
        return replies.stream()
                .map(reply -> reply.awaitValue().getCounterValue(0).intValueExact())
                .toList();
    }

    /** Keeps every leader of the arc from committing. */
    final MessageHold holdAcknowledgements() {
        return holdMessages(envelope ->
                envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.AppendAccepted _)
                        && arcId == ARC_ID);
    }

    final ArcReplica getReplica(String nodeId) {
        return Objects.requireNonNull(inspector.findReplica(nodeId, ARC_ID));
    }

    /** Runs {@code sender}, and waits until n1 has proposed {@code count} further change sets. */
    final <T> T awaitProposals(int count, Supplier<T> sender) {
        long expectedCount = getCounter("n1", "change_sets") + count;
        T result = sender.get();
        cluster.waitUntil(
                "n1 has proposed " + count + " change sets", () -> getCounter("n1", "change_sets") >= expectedCount);
        return result;
    }
}
