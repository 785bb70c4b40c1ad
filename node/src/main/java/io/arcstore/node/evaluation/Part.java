package io.arcstore.node.evaluation;

import io.arcstore.model.Position;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statements of one request in one root of one arc, and what becomes of their evaluation: a plain write, or a step of a transaction. */
public interface Part {
    long getRootHash();

    /** Returns valid statements. Those outside the arc are skipped. */
    List<Statement> getStatements();

    /** Returns the hidden rows that the decision depends on. They are small, and their owners lie in the root and in the arc. */
    default List<RowKey> listRowKeys() {
        return List.of();
    }

    /** Returns false if its changes already have their index entries, so that no limit of an index may fail them. */
    default boolean derivesRows() {
        return true;
    }

    /** Returns the put whose document an evaluation on the event loop takes instead of that of the pending state, or null. It has no version yet. */
    default Change.@Nullable Put findSpeculativePut(Position position) {
        return null;
    }

    /**
     * Returns whether the part may be decided now, which requires {@link ArcLeader#isReady}. Otherwise it has answered, or will submit
     * itself again. It is asked again after every wait, and last in the same turn of the event loop as {@link #onEvaluated}.
     */
    boolean admitPart();

    /**
     * The arguments are valid only until this call returns, so the part proposes its change set now or never.
     *
     * @param rows those of {@link #listRowKeys} that exist in the pending state
     */
    void onEvaluated(Evaluation evaluation, List<Row> rows);

    /** The evaluation reads at least {@code byteCount} bytes, and needs a worker thread. The part runs {@code start} in its turn, or answers. */
    void paceEvaluation(long byteCount, Runnable start);

    /** The part needs a document or a row that is damaged on this replica. */
    void onDamaged();

    /** The part has waited too long for its load or its worker thread. It answers, or submits itself again. */
    void onQueueTimeout();
}
