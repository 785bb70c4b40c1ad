package io.arcstore.server.net;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.CompressedDocuments;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of {@link DictionaryRequest} on one connection. Documents leave compressed only while the client has accepted the
 * latest offer, so the client can free a dictionary as soon as an offer lacks it. It belongs to the loop of its connection.
 */
final class ReplyCompression {
    private static final int CHUNK_BYTES = 32 << 10;

    private final Supplier<List<CompressionDictionary>> storedDictionaries;
    private DictionarySet offered = DictionarySet.EMPTY;
    private long offerCount;
    private boolean isOfferAccepted;
    private volatile boolean isRequested;

    ReplyCompression(Supplier<List<CompressionDictionary>> storedDictionaries) {
        this.storedDictionaries = storedDictionaries;
    }

    /** Stays true while the client reads a new dictionary, so that the cache keeps its compressed roots. Any thread may call it. */
    boolean isRequested() {
        return isRequested;
    }

    /** Returns the hashes for the next response frame, or null if the previous offer stands. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    List<Long> updateOffer(DictionarySet current) {
        if (current == offered || (current.isEmpty() && offered.isEmpty())) {
            return null;
        }
        offered = current;
        offerCount++;
        isOfferAccepted = false;
        return current.listHashes();
    }

    Response handleRequest(DictionaryRequest request) {
        return switch (request) {
            case DictionaryRequest.ReadDictionary(long hash, int offset) -> readChunk(hash, offset);
            case DictionaryRequest.AcceptDictionaries(long offerNumber) -> {
                isRequested = offerNumber != 0;
                isOfferAccepted = isRequested && offerNumber == offerCount;
                yield new Response.Done();
            }
        };
    }

    /** Returns {@code response} with the compressed form of the documents that have one, if the client can decompress them. */
    @SuppressWarnings("ReferenceEquality")
    Response compressResponse(Response response) {
        if (!isOfferAccepted) {
            return response;
        }
        return CompressedDocuments.mapDocuments(
                response,
                documents ->
                        documents instanceof CompressedDocuments compressed && compressed.getDictionaries() == offered
                                ? compressed.getCompressedDocuments()
                                : documents);
    }

    private Response readChunk(long hash, int offset) {
        byte[] content = storedDictionaries.get().stream()
                .filter(dictionary -> dictionary.id() == CompressionDictionary.deriveId(hash))
                .map(CompressionDictionary::content)
                .findFirst()
                .orElse(null);
        if (content == null || !offered.listHashes().contains(hash)) {
            return Response.ErrorResponse.of(ErrorCode.NOT_FOUND, "no offered dictionary has the hash " + hash);
        }
        if (offset < 0 || offset >= content.length) {
            return Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST, "offset is " + offset + "; expected 0 to " + (content.length - 1));
        }
        int end = Math.min(content.length, offset + CHUNK_BYTES);
        return new DictionaryRequest.Chunk(Arrays.copyOfRange(content, offset, end), end == content.length);
    }
}
