package io.arcstore.node.evaluation;

import io.arcstore.model.CaptureSettings;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.change.PreviousDocuments;
import io.arcstore.node.core.Counters;
import io.arcstore.node.replica.WriteBudgets;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Scheduler;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the leaders of one node share.
 *
 * @param maxLoopBytes the documents that one evaluation may read on the event loop, and by which results may exceed their patches in the log
 */
record EvaluationServices(
        BufferedStore store,
        Scheduler scheduler,
        Counters counters,
        WriteBudgets budgets,
        List<ChangeSetListener> listeners,
        long maxLoopBytes) {
    /** Returns the listeners for one evaluation in an arc with {@code capture}. */
    List<ChangeSetListener> createListeners(CaptureSettings capture) {
        return capture.hasPrevious()
                ? Stream.concat(listeners.stream(), Stream.of(new PreviousDocuments(capture)))
                        .toList()
                : listeners;
    }

    StatementEvaluator createEvaluator(
            Extent extent,
            List<ChangeSetListener> partListeners,
            Function<Position, Document> documentReader,
            long maxWorkBytes) {
        return new StatementEvaluator(extent, documentReader, partListeners, maxWorkBytes, maxLoopBytes);
    }
}
