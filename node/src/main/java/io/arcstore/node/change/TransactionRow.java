package io.arcstore.node.change;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.PreparedPart;
import io.arcstore.protocol.write.TransactionAttempt;
import io.arcstore.protocol.write.WriteResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an arc stores for a transaction that is in progress. Every replica also holds it in memory. */
public sealed interface TransactionRow {
    /** Returns a random number, which identifies the row in its arc. */
    long id();

    TransactionAttempt attempt();

    /** Returns an estimate of its heap. */
    long countBytes();

    /**
     * A prepared part: it holds its locks until it is finished or aborted.
     *
     * @param primary as in {@link PreparedPart}
     * @param timeMicros that of the entry that has stored it. The commit time is higher.
     * @param changes the net effect. A {@link Change.Patch} stays valid, because its document is locked.
     * @param key the idempotency key that it locks and writes, whose owner is the position of {@code address}
     * @param isInsertOnly whether each document that it changes is known to be absent
     */
    @Tag(7821)
    record Intent(
            long id,
            TransactionAttempt attempt,
            PartAddress address,
            Position primary,
            long timeMicros,
            List<Change> changes,
            List<Lock> locks,
            @Nullable IdempotencyKey key,
            @OptionalField(1) boolean isInsertOnly)
            implements TransactionRow {
        private static final int OVERHEAD_BYTES = 512;
        private static final int ELEMENT_OVERHEAD_BYTES = 160;

        /** Returns whether a page must ask {@link #primary} if the changes are visible. It ignores any other intent. */
        public boolean isSecondaryWrite() {
            return changesDocuments() && !address.equals(PartAddress.ofPosition(primary));
        }

        public boolean changesDocuments() {
            return !changes.isEmpty();
        }

        /** Returns whether it changes a document in {@code interval}. */
        public boolean changesInterval(Interval interval) {
            return changes.stream()
                    .anyMatch(change -> change instanceof Change.DocumentChange document
                            && document.getInterval().overlaps(interval));
        }

        public Intent withChanges(List<Change> newChanges) {
            return new Intent(id, attempt, address, primary, timeMicros, newChanges, locks, key, isInsertOnly);
        }

        public long getRootHash() {
            return primary.getRootHash();
        }

        @Override
        public long countBytes() {
            long byteCount =
                    OVERHEAD_BYTES + Change.countBytes(changes) + (long) ELEMENT_OVERHEAD_BYTES * changes.size();
            for (Lock lock : locks) {
                byteCount += ELEMENT_OVERHEAD_BYTES + lock.position().bytes().length;
            }
            return byteCount;
        }
    }

    /**
     * The decision to commit {@code parts}, which outlives their intents. The row of the decider has the id of the attempt and lists all
     * parts. That of another primary has the id of its intent and lists the secondaries of its root.
     *
     * @param owner the position of the part that stores it. After a split it belongs to the child with that position.
     * @param version that of the documents of all parts
     * @param decision null unless this is the row of the decider
     */
    @Tag(7822)
    record Commit(
            long id,
            TransactionAttempt attempt,
            Position owner,
            long version,
            long timeMicros,
            List<PreparedPart> parts,
            @Nullable Decision decision)
            implements TransactionRow {
        private static final int OVERHEAD_BYTES = 256;

        /** Returns the parts in the root of {@code owner} that this row makes visible. */
        public List<PreparedPart> listSecondaries() {
            List<PreparedPart> secondaries = new ArrayList<>(1);
            for (PreparedPart part : parts) {
                if (part.primary().equals(owner) && !part.isPrimary()) {
                    secondaries.add(part);
                }
            }
            return secondaries;
        }

        public boolean listsIntent(long intentId) {
            return parts.stream().anyMatch(part -> part.intentId() == intentId);
        }

        @Override
        public long countBytes() {
            long byteCount = OVERHEAD_BYTES;
            for (PreparedPart part : parts) {
                byteCount += OVERHEAD_BYTES
                        + part.address().position().bytes().length
                        + part.primary().bytes().length;
            }
            return byteCount
                    + (decision == null || decision.keyResults() == null
                            ? 0
                            : WriteResult.countBytes(decision.keyResults()));
        }
    }

    /**
     * What a new leader of the decider needs beyond the parts.
     *
     * @param requestId without its key
     * @param keyResults for the first part, if that has the idempotency key; see {@link CommitRequest.Finish#keyResults}
     */
    record Decision(RequestId requestId, @Nullable List<OperationResult> keyResults) {}
}
