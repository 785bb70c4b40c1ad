package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.limits.MaximumCalls;
import io.arcstore.verification.limits.MaximumCalls.ReadKind;
import io.arcstore.verification.limits.MaximumCalls.WriteKind;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.List;
import java.util.Locale;

/** A bounded number of maximum-size calls from two clients, on one root that is sometimes split under them. */
final class MaximumWorkload {
    private static final int CLIENT_COUNT = 2;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final MaximumCalls calls = new MaximumCalls("maximum/1");
    private final double splitProbability;
    private int remainingCallCount = 30;
    private int activeCallCount;

    private MaximumWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getEnvironment().random().fork();
        this.splitProbability = random.nextBoolean() ? 0.2 : 0;
    }

    static MaximumWorkload start(SimulatedCluster cluster) {
        MaximumWorkload workload = new MaximumWorkload(cluster);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            workload.scheduleCall(cluster.createClient());
        }
        return workload;
    }

    /** Starts no further call, waits for those in progress, and returns queries that select every document. */
    List<SubringQuery> stop() {
        remainingCallCount = 0;
        cluster.waitUntil("all maximum-size calls have ended", () -> activeCallCount == 0);
        return calls.listCoveringQueries();
    }

    private void scheduleCall(SimulatedClient client) {
        client.getProcess().getLoop().post(random.nextBoolean() ? 1 : random.nextLong(2 * SECOND), () -> {
            if (remainingCallCount > 0) {
                remainingCallCount--;
                activeCallCount++;
                (random.drawChance(0.6) ? sendWrite(client) : sendRead(client)).addListener(() -> {
                    activeCallCount--;
                    scheduleCall(client);
                });
            }
        });
    }

    private Reply<?> sendWrite(SimulatedClient client) {
        WriteKind kind = random.drawElement(List.of(WriteKind.values()));
        List<Mutation> mutations = calls.drawWrite(kind, random);
        if (random.drawChance(splitProbability)) {
            cluster.getOperator()
                    .requestRangeSplit(random.drawElement(mutations).coordinate());
        }
        return checkOutcome(kind, client.write(mutations));
    }

    private Reply<?> sendRead(SimulatedClient client) {
        ReadKind kind = random.drawElement(List.of(ReadKind.values()));
        return checkOutcome(kind, client.read(calls.drawRead(kind, random)));
    }

    private Reply<?> checkOutcome(Enum<?> kind, Reply<?> reply) {
        reply.addListener(() -> {
            ErrorCode code = reply.findErrorCode();
            if (code == null) {
                cluster.getEnvironment().coverage().increment(getCounterName(kind));
            } else if (code == ErrorCode.TOO_LARGE) {
                throw new AssertionError("the valid call " + kind + " failed with " + code);
            }
        });
        return reply;
    }

    /** Returns the name that counts the successful calls of a {@link WriteKind} or a {@link ReadKind}. */
    static String getCounterName(Enum<?> kind) {
        return "maximum_" + kind.name().toLowerCase(Locale.ROOT);
    }
}
