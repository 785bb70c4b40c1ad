package io.arcstore.protocol.wire;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.CompressedJson;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import java.util.AbstractList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a scan, of which some have {@link CompressedJson}. Its elements are plain, and are decompressed on first use. So only
 * a caller of {@link #getCompressedDocuments} ever sees the compressed form.
 */
public final class CompressedDocuments extends AbstractList<StoredDocument> {
    private final List<StoredDocument> compressedDocuments;
    private final DictionarySet dictionaries;
    private final long replyBytes;
    private volatile @Nullable List<StoredDocument> plainDocuments;

    /** {@code replyBytes} is what the plain documents take of a {@link io.arcstore.protocol.ScanLimit}. */
    public CompressedDocuments(List<StoredDocument> compressedDocuments, DictionarySet dictionaries, long replyBytes) {
        this.compressedDocuments = compressedDocuments;
        this.dictionaries = dictionaries;
        this.replyBytes = replyBytes;
    }

    /** Returns a list with the plain form of {@code documents}, which is {@code documents} itself if none is compressed. */
    public static List<StoredDocument> wrapIfCompressed(List<StoredDocument> documents, DictionarySet dictionaries) {
        for (int index = 0; index < documents.size(); index++) {
            if (CompressedJson.getDictionaryId(documents.get(index).json()) != EncodedDocument.PLAIN) {
                return new CompressedDocuments(documents, dictionaries, ReplyBytes.sumDocuments(documents));
            }
        }
        return documents;
    }

    /** Returns {@code response} with {@code mapper} applied to the documents of each scan, if it is the result of a read. */
    public static Response mapDocuments(Response response, UnaryOperator<List<StoredDocument>> mapper) {
        if (response instanceof Response.TentativeResult tentative) {
            return tentative.withResult(tentative
                    .result()
                    .withResults(mapDocuments(tentative.result().results(), mapper)));
        }
        return response instanceof Response.ReadResult result
                ? result.withResults(mapDocuments(result.results(), mapper))
                : response;
    }

    public static List<ScanResult> mapDocuments(List<ScanResult> results, UnaryOperator<List<StoredDocument>> mapper) {
        ScanResult[] mapped = new ScanResult[results.size()];
        for (int index = 0; index < mapped.length; index++) {
            ScanResult result = results.get(index);
            mapped[index] = new ScanResult(
                    mapper.apply(result.documents()), result.hasMore(), result.suspension(), result.count());
        }
        return List.of(mapped);
    }

    public List<StoredDocument> getCompressedDocuments() {
        return compressedDocuments;
    }

    /** Returns a set with each dictionary that the compressed documents need. */
    public DictionarySet getDictionaries() {
        return dictionaries;
    }

    long getReplyBytes() {
        return replyBytes;
    }

    @Override
    public StoredDocument get(int index) {
        List<StoredDocument> documents = plainDocuments;
        if (documents == null) {
            documents = dictionaries.decompressDocuments(compressedDocuments);
            plainDocuments = documents;
        }
        return documents.get(index);
    }

    @Override
    public int size() {
        return compressedDocuments.size();
    }
}
