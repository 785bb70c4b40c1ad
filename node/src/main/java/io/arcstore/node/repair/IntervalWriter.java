package io.arcstore.node.repair;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.Keyspace;
import io.arcstore.storage.api.StoreOperation;
import java.util.List;

/** Writes repaired intervals to the store. */
final class IntervalWriter {
    private IntervalWriter() {}

    /** Makes {@code intervals} hold exactly those of {@code documents} that lie in them, so that a deleted document stays absent. */
    static void replaceIntervals(
            NodeContext context, ArcStateMachine machine, IntervalSet intervals, List<StoredDocument> documents) {
        Keyspace keyspace = machine.getKeyspace();
        for (Interval interval : intervals.toList()) {
            context.store().add(new StoreOperation.DeleteInterval(keyspace.arcId(), keyspace.keyPrefix(), interval), 0);
            context.counters().increment(Counter.REPAIRED_RANGES);
            machine.getDamage().recordWrite(interval);
        }
        for (StoredDocument document : documents) {
            if (!intervals.intersect(Interval.ofDocument(document.position())).isEmpty()) {
                context.store()
                        .add(
                                new StoreOperation.PutDocument(keyspace.arcId(), keyspace.keyPrefix(), document),
                                document.getByteCount());
                context.counters().increment(Counter.REPAIRED_DOCUMENTS);
            }
        }
    }
}
