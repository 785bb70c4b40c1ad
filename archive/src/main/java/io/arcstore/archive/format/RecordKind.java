package io.arcstore.archive.format;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.wire.Codec;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * What the files of one kind hold.
 *
 * @param <R> a record
 * @param <B> the content of a block
 * @param intervalGetter returns what a record can affect. The starts of these ascend within a file.
 */
record RecordKind<R, B>(
        Codec<B> codec,
        Function<List<R>, B> blockFactory,
        Function<B, List<R>> recordsGetter,
        Function<R, Interval> intervalGetter,
        ToIntFunction<R> jsonLengthGetter,
        ToIntFunction<R> sizeGetter,
        ToLongFunction<R> versionGetter) {
    static final RecordKind<StoredDocument, DocumentBlock> DOCUMENTS = new RecordKind<>(
            Codec.of(DocumentBlock.class),
            DocumentBlock::new,
            DocumentBlock::documents,
            document -> Interval.ofDocument(document.position()),
            document -> document.json().length,
            StoredDocument::getByteCount,
            StoredDocument::version);

    static final RecordKind<ChangeRecord, ChangeBlock> CHANGES = new RecordKind<>(
            Codec.of(ChangeBlock.class),
            ChangeBlock::new,
            ChangeBlock::changes,
            change -> Interval.ofRootHash(change.position()),
            change -> change.json() == null ? 0 : change.json().length,
            ChangeRecord::countBytes,
            ChangeRecord::version);

    public record DocumentBlock(List<StoredDocument> documents) {}

    public record ChangeBlock(List<ChangeRecord> changes) {}
}
