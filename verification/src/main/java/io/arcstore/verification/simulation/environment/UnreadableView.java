package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A view in which some intervals cannot be read, although they are not marked as damaged. */
final class UnreadableView implements StoreView {
    private final DocumentTable documents;
    private final DocumentTable readableDocuments;
    private final List<MarkDamaged> unreadable;
    private final Runnable onFailure;

    UnreadableView(DocumentTable documents, List<MarkDamaged> unreadable, Runnable onFailure) {
        this.unreadable = List.copyOf(unreadable);
        this.documents = documents;
        this.readableDocuments = markUnreadable(documents);
        this.onFailure = onFailure;
    }

    @Override
    public @Nullable StoredDocument findDocument(int keyPrefix, Position position) {
        return reportFailure(() -> readableDocuments.findDocument(keyPrefix, position));
    }

    @Override
    public DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending) {
        return reportFailures(readableDocuments.openCursor(keyPrefix, interval, isDescending));
    }

    @Override
    public DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval) {
        return reportFailures(markUnreadable(documents.removeAllMarks()).openCursor(keyPrefix, interval, false));
    }

    private DocumentTable markUnreadable(DocumentTable table) {
        DocumentTable marked = table;
        for (MarkDamaged mark : unreadable) {
            marked = marked.apply(mark);
        }
        return marked;
    }

    private DocumentCursor reportFailures(DocumentCursor cursor) {
        return new DocumentCursor() {
            @Override
            public @Nullable Position advance() {
                return reportFailure(cursor::advance);
            }

            @Override
            public StoredDocument getDocument() {
                return cursor.getDocument();
            }

            @Override
            public void skipTo(Position boundary) {
                cursor.skipTo(boundary);
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    @Override
    public @Nullable Interval findDamagedInterval(int keyPrefix, Interval interval) {
        return documents.findDamagedInterval(keyPrefix, interval);
    }

    /** Latent damage to rows has the key prefixes of the {@link RowMarks}, and fails each read that could meet one of its owners. */
    @Override
    public RowSource getRowSource() {
        return new RowSource() {
            @Override
            public @Nullable Row findRow(RowKey key) {
                checkRowsReadable(Interval.ofDocument(key.owner()));
                return documents.getRowSource().findRow(key);
            }

            @Override
            public void visitRows(RowRange range, Predicate<Row> visitor) {
                range.findOwners().toList().forEach(UnreadableView.this::checkRowsReadable);
                documents.getRowSource().visitRows(range, visitor);
            }
        };
    }

    private void checkRowsReadable(Interval owners) {
        if (unreadable.stream()
                .anyMatch(mark -> RowMarks.listKeyPrefixes().contains(mark.keyPrefix())
                        && mark.interval().overlaps(owners))) {
            onFailure.run();
            throw new DamagedDataException("the rows of " + owners + " are unreadable");
        }
    }

    private <T> @Nullable T reportFailure(Supplier<@Nullable T> read) {
        try {
            return read.get();
        } catch (DamagedDataException failure) {
            onFailure.run();
            throw failure;
        }
    }
}
