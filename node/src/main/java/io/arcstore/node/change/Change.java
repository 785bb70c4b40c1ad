package io.arcstore.node.change;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.model.index.EntryChange;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An unconditional effect of a {@link ChangeSet}. Nobody modifies the arrays. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Change {
    /** Returns the size of the keys and values. */
    int countBytes();

    static long countBytes(List<Change> changes) {
        long byteCount = 0;
        for (Change change : changes) {
            byteCount += change.countBytes();
        }
        return byteCount;
    }

    /** A change of documents. */
    sealed interface DocumentChange extends Change {
        Position position();

        /** Returns the expiry time of the document that it stores; see {@link ExpiryTimes}. */
        default long expiresAt() {
            return ExpiryTimes.NEVER;
        }

        /** Returns the positions that it can change. */
        default Interval getInterval() {
            return Interval.ofDocument(position());
        }

        @Override
        default int countBytes() {
            return position().bytes().length;
        }
    }

    /** Inserts or replaces a document. */
    @Tag(7501)
    record Put(
            Position position,
            byte[] json,
            @OptionalField(1) long expiresAt) implements DocumentChange {
        public Put(Position position, byte[] json) {
            this(position, json, ExpiryTimes.NEVER);
        }

        public StoredDocument toDocument(long version) {
            return new StoredDocument(position, version, json, expiresAt);
        }

        @Override
        public int countBytes() {
            return position.bytes().length + json.length;
        }
    }

    /**
     * Stands for the {@link Put} of a much larger result: that of {@code mergePatch} on the document with {@code baseVersion}. It
     * is the only change that a replica reads a document for.
     */
    @Tag(7502)
    record Patch(
            Position position,
            long baseVersion,
            byte[] mergePatch,
            @OptionalField(1) long expiresAt) implements DocumentChange {
        public Patch(Position position, long baseVersion, byte[] mergePatch) {
            this(position, baseVersion, mergePatch, ExpiryTimes.NEVER);
        }

        /** Returns the put that it stands for. */
        public Put applyToBase(byte[] baseJson) {
            return new Put(position, JsonDocuments.applyMergePatch(baseJson, mergePatch), expiresAt);
        }

        @Override
        public int countBytes() {
            return position.bytes().length + mergePatch.length;
        }
    }

    /** Deletes a document if it exists. {@code isExpiry} says that its expiry time is the cause. */
    @Tag(7503)
    record Delete(Position position, @OptionalField(1) boolean isExpiry) implements DocumentChange {
        public Delete(Position position) {
            this(position, false);
        }
    }

    /** Deletes a document and its descendants, as far as they lie in the arc. */
    @Tag(7504)
    record DeleteSubtree(Position position) implements DocumentChange {
        @Override
        public Interval getInterval() {
            return Interval.ofSubtree(position);
        }
    }

    /** Stores nothing. It tells the decider which global entries to claim, and the leader which ones to clean up. */
    @Tag(9130)
    @Since(Feature.GLOBAL_INDEXES)
    record GlobalEntryChange(EntryChange change) implements Change {
        @Override
        public int countBytes() {
            return change.entry().countBytes();
        }
    }

    static List<EntryChange> listEntryChanges(List<Change> changes) {
        List<EntryChange> found = List.of();
        for (Change change : changes) {
            if (change instanceof GlobalEntryChange global) {
                found = found.isEmpty() ? new ArrayList<>() : found;
                found.add(global.change());
            }
        }
        return found;
    }

    /** A change of one hidden row. */
    sealed interface RowChange extends Change {
        RowKey key();

        /** Returns what it leaves under its key. */
        Optional<Row> getResult();
    }

    /** Inserts or replaces a hidden row. */
    @Tag(7505)
    record PutRow(Row row) implements RowChange {
        @Override
        public RowKey key() {
            return row.key();
        }

        @Override
        public Optional<Row> getResult() {
            return Optional.of(row);
        }

        @Override
        public int countBytes() {
            return row.getByteCount();
        }
    }

    /** Deletes a hidden row if it exists. */
    @Tag(7506)
    record DeleteRow(RowKey key) implements RowChange {
        @Override
        public Optional<Row> getResult() {
            return Optional.empty();
        }

        @Override
        public int countBytes() {
            return key.getByteCount();
        }
    }
}
