package io.arcstore.node.evaluation;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.Change;
import io.arcstore.protocol.write.OperationResult;
import java.util.ArrayList;
import java.util.List;

/** What the statements of a {@link Part} would do as the next entry of their arc. */
public sealed interface Evaluation {
    /**
     * All conditions hold.
     *
     * @param changes the net effect, as it is logged
     * @param resolvedChanges the same, with the put that each {@link Change.Patch} stands for
     * @param results has {@link OperationResult.FoundDocument#OWN_VERSION} for the documents of {@code changes}
     */
    record Success(List<Change> changes, List<Change> resolvedChanges, List<OperationResult> results)
            implements Evaluation {
        public Success withRow(Row row) {
            Change put = new Change.PutRow(row);
            return new Success(append(changes, put), append(resolvedChanges, put), results);
        }

        private static List<Change> append(List<Change> changes, Change last) {
            List<Change> extended = new ArrayList<>(changes.size() + 1);
            extended.addAll(changes);
            extended.add(last);
            return extended;
        }
    }

    /** The statement at {@code operationIndex} is the first that fails. */
    record Failure(int operationIndex, ErrorCode code, String message) implements Evaluation {}
}
