package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.KeySpan;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.TableReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReaderIterator;

/**
 * Yields the highest readable version of each position, in ascending order, from the database and from the intact blocks of the
 * tables that the {@link Salvager} has removed from it. Those tables can hold the only copy of a marked position: another
 * damaged table may have caused the mark, or the read error may have ended. At a position without a mark, the database has the
 * current content, which can be a deletion.
 */
final class ReadableVersionCursor implements DocumentCursor {
    private final RocksDatabase database;
    private final DocumentCursor liveCursor;
    private final Predicate<Position> isMarked;
    private final List<DamageSkippingScan<SstFileReaderIterator>> tableScans = new ArrayList<>();
    private final List<TableReader> tableReaders = new ArrayList<>();
    private final ReadOptions readOptions = new ReadOptions().setTotalOrderSeek(true);
    /** The lowest position that {@link #advance} may return. */
    private Position boundary;

    private @Nullable EncodedDocument liveDocument;
    private @Nullable EncodedDocument document;

    /** {@code liveCursor} covers {@code range} of {@code database}. */
    ReadableVersionCursor(
            RocksDatabase database, KeyRange range, DocumentCursor liveCursor, Predicate<Position> isMarked) {
        this.database = database;
        this.liveCursor = liveCursor;
        this.isMarked = isMarked;
        this.boundary = range.interval().start();
        try {
            for (Path table : Salvager.listRemovedTables(database)) {
                openTable(table, new KeySpan(range.encodeStart(), range.encodeEnd()));
            }
        } catch (IOException | RocksDBException exception) {
            close();
            throw new UncheckedIOException(
                    "cannot read a damaged table: " + exception.getMessage(), new IOException(exception));
        }
    }

    @Override
    public @Nullable Position advance() {
        Position position;
        do {
            position = advanceIgnoringDeletions();
        } while (position != null && !isLive(position) && !isMarked.test(position));
        return position;
    }

    private boolean isLive(Position position) {
        return liveDocument != null && liveDocument.position().equals(position);
    }

    private @Nullable Position advanceIgnoringDeletions() {
        if (liveDocument == null || liveDocument.position().isBefore(boundary)) {
            liveCursor.skipTo(boundary);
            liveDocument = liveCursor.advance() == null ? null : liveCursor.getEncodedDocument();
        }
        EncodedDocument first = liveDocument;
        for (DamageSkippingScan<SstFileReaderIterator> scan : tableScans) {
            EncodedDocument candidate = readFromBoundary(scan);
            if (candidate != null && (first == null || precedes(candidate, first))) {
                first = candidate;
            }
        }
        document = first;
        if (first == null) {
            return null;
        }
        boundary = first.position().getSuccessor();
        return first.position();
    }

    @Override
    public StoredDocument getDocument() {
        return database.getDictionaries().decompressDocument(Objects.requireNonNull(document));
    }

    @Override
    public void skipTo(Position newBoundary) {
        boundary = newBoundary;
    }

    @Override
    public void close() {
        liveCursor.close();
        tableScans.forEach(DamageSkippingScan::close);
        tableReaders.forEach(TableReader::close);
        readOptions.close();
    }

    private void openTable(Path table, KeySpan span) throws RocksDBException {
        TableReader reader = TableSalvage.openUnlessDamaged(table);
        if (reader != null) {
            tableReaders.add(reader);
            tableScans.add(new DamageSkippingScan<>(
                    () -> reader.openIterator(readOptions), SstFileReaderIterator::key, span, () -> {}));
            tableScans.getLast().seekToFirst();
        }
    }

    private @Nullable EncodedDocument readFromBoundary(DamageSkippingScan<SstFileReaderIterator> scan) {
        try {
            for (byte[] key; (key = scan.getKey()) != null; scan.advance()) {
                Position position = new Position(RecordCodec.decodeKeySuffix(key));
                if (!position.isBefore(boundary)) {
                    byte[] value = scan.getIterator().value();
                    return RecordCodec.decodeValue(position, value, value.length);
                }
            }
            return null;
        } catch (RocksDBException exception) {
            throw RocksErrors.toFatalError(exception);
        }
    }

    private static boolean precedes(EncodedDocument first, EncodedDocument second) {
        return first.position().equals(second.position())
                ? first.version() > second.version()
                : first.position().isBefore(second.position());
    }
}
