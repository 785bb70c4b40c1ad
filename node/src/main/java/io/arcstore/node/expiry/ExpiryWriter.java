package io.arcstore.node.expiry;

import io.arcstore.model.Position;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Runs the {@link Operation.Expire} statements of all arcs that this node leads, in small chunks. Only a few chunks are in progress, so
 * that other requests never queue behind many. While the node serves pages, they also start at a limited rate.
 */
final class ExpiryWriter {
    /** About 0.3 ms of the event loop. The other writes of a root can also wait while a worker thread reads that many documents. */
    private static final int CHUNK_STATEMENTS = 32;

    private static final int MAX_RUNNING_STATEMENTS = 8 * CHUNK_STATEMENTS;

    /** Beside pages, all nodes together delete a million documents of different roots in about 40 s. */
    private static final long CLUSTER_DOCUMENTS_PER_SECOND = 30_000;

    private static final long MIN_NODE_DOCUMENTS_PER_SECOND = 3_000;

    /** A part costs a load and a log entry, which together take as long as this many statements. */
    private static final int PART_COST = 9;

    /** Rows that are this much overdue get a multiple of the rate, so that writes cannot outpace their expiry. */
    private static final long OVERDUE_SECONDS = 60;

    private static final int OVERDUE_RATE_FACTOR = 4;

    private final WriteServices services;
    private final Runnable activityListener;
    private final ByteSemaphore runningStatements = new ByteSemaphore(MAX_RUNNING_STATEMENTS);
    /** Its unit is a microsecond. */
    private final BulkPacer pacer;

    ExpiryWriter(WriteServices services, PageActivity pages, Runnable activityListener) {
        this.services = services;
        this.activityListener = activityListener;
        this.pacer = new BulkPacer(services.context().scheduler(), pages, TimeUnit.SECONDS.toMicros(1));
    }

    static Statement createStatement(Position position, long rowSecond, long nowSecond) {
        return new Statement(position, new Operation.Expire(rowSecond, nowSecond), List.of());
    }

    /** {@code callback} learns whether all {@code statements} have been applied. It can run at once. */
    void runStatements(ArcLeader leader, List<Statement> statements, Consumer<Boolean> callback) {
        if (statements.isEmpty()) {
            callback.accept(true);
            return;
        }
        activityListener.run();
        Batch batch = new Batch(leader, statements.size(), callback);
        for (List<Statement> chunk : statements.stream()
                .gather(Gatherers.windowFixed(CHUNK_STATEMENTS))
                .toList()) {
            List<List<Statement>> parts = groupByRoot(chunk);
            runningStatements.acquire(
                    chunk.size(),
                    () -> pacer.submitTask(
                            computeDelayMicros(chunk, parts.size()), () -> parts.forEach(batch::submitPart)));
        }
    }

    private long computeDelayMicros(List<Statement> chunk, int partCount) {
        NodeContext context = services.context();
        long documentsPerSecond = Math.max(
                MIN_NODE_DOCUMENTS_PER_SECOND,
                CLUSTER_DOCUMENTS_PER_SECOND
                        / context.topology().get().getCluster().members().size());
        long rowSecond = ((Operation.Expire) chunk.getFirst().operation()).rowSecond();
        if (TimeUnit.MILLISECONDS.toSeconds(context.scheduler().getWallClockMillis()) - rowSecond > OVERDUE_SECONDS) {
            documentsPerSecond *= OVERDUE_RATE_FACTOR;
        }
        return TimeUnit.SECONDS.toMicros((long) PART_COST * partCount + chunk.size())
                / ((PART_COST + 1) * documentsPerSecond);
    }

    private static List<List<Statement>> groupByRoot(List<Statement> statements) {
        List<List<Statement>> parts = new ArrayList<>();
        for (Statement statement : statements) {
            if (parts.isEmpty()
                    || parts.getLast().getFirst().position().getRootHash()
                            != statement.position().getRootHash()) {
                parts.add(new ArrayList<>(1));
            }
            parts.getLast().add(statement);
        }
        return parts;
    }

    private final class Batch {
        private final ArcLeader leader;
        private final Consumer<Boolean> callback;
        private int remainingCount;
        private boolean hasFailure;

        Batch(ArcLeader leader, int statementCount, Consumer<Boolean> callback) {
            this.leader = leader;
            this.remainingCount = statementCount;
            this.callback = callback;
        }

        /** The answer is deferred, because the next parts must not start while the arc applies an entry. */
        void submitPart(List<Statement> part) {
            leader.submitPart(new ExpiryPart(
                    services,
                    leader,
                    part,
                    response -> services.context().scheduler().defer(() -> finishPart(part, response))));
        }

        private void finishPart(List<Statement> part, Response response) {
            boolean isApplied = response instanceof Response.Done;
            if (!isApplied && part.size() > 1 && !leader.getLocks().isEmpty()) {
                // One locked document must not keep the others.
                part.forEach(statement -> submitPart(List.of(statement)));
                return;
            }
            hasFailure |= !isApplied;
            remainingCount -= part.size();
            runningStatements.release(part.size());
            if (remainingCount == 0) {
                callback.accept(!hasFailure);
            }
        }
    }
}
