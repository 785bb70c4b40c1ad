package io.arcstore.client;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.compression.Decompressor;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.CompressedDocuments;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of {@link DictionaryRequest} on one connection, with at most one request in flight. A step that fails, or that waits
 * for another connection, is repeated at the next tick. Meanwhile the node sends plain documents.
 */
final class ReplyDecompression {
    /** A connection that has read less in small results would not repay the transfer of a dictionary. */
    static final long MIN_RESULT_BYTES = 1 << 20;

    /** Larger results are those of scans and exports, which a node does not send compressed. */
    private static final int MAX_SMALL_RESULT_BYTES = 64 << 10;

    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    private final DictionaryCache cache;
    private final String address;
    private final Consumer<Request> sender;

    private List<Long> offeredHashes = List.of();
    /** One for each offered hash, or none. */
    private List<DictionaryCache.Entry> entries = List.of();
    /** It is empty until the latest offer is accepted. */
    private DictionarySet dictionaries = DictionarySet.EMPTY;

    private @Nullable Download download;
    private boolean isRequestPending;
    private boolean isOfferAnswered;
    /** Whether the node's last information is an acceptance, of any offer. */
    private boolean hasAcceptedAny;

    private long offerCount;
    private long resultBytes;

    private record Download(DictionaryCache.Entry entry, ByteArrayOutputStream content) {}

    ReplyDecompression(DictionaryCache cache, String address, Consumer<Request> sender) {
        this.cache = cache;
        this.address = address;
        this.sender = sender;
    }

    /** No document of this frame or a later one is compressed until {@code hashes} are accepted. */
    void onOffer(List<Long> hashes) {
        List<DictionaryCache.Entry> previous = entries;
        abandonDownload();
        offeredHashes = hashes;
        offerCount++;
        dictionaries = DictionarySet.EMPTY;
        isOfferAnswered = false;
        entries = previous.isEmpty() ? previous : cache.acquireEntries(address, hashes);
        cache.releaseEntries(previous);
        runNextStep();
    }

    /** Returns {@code response} with plain documents, or throws {@link IllegalArgumentException}. */
    Response decompressResponse(Response response, int frameBytes) {
        if (!dictionaries.isEmpty()) {
            return CompressedDocuments.mapDocuments(response, dictionaries::decompressDocuments);
        }
        if (frameBytes <= MAX_SMALL_RESULT_BYTES
                && (response instanceof Response.TentativeResult || response instanceof Response.ReadResult)) {
            resultBytes += frameBytes;
        }
        return response;
    }

    /** Takes the response to the request that this object has sent. */
    void onResponse(Response response) {
        isRequestPending = false;
        if (response instanceof Response.ErrorResponse) {
            abandonDownload();
            isOfferAnswered = false;
            return;
        }
        if (response instanceof DictionaryRequest.Chunk chunk && download != null) {
            addChunk(download, chunk);
        }
        runNextStep();
    }

    void runNextStep() {
        if (isRequestPending || isOfferAnswered || offeredHashes.isEmpty()) {
            return;
        }
        if (entries.isEmpty()
                && resultBytes > 0
                && (resultBytes >= MIN_RESULT_BYTES || cache.containsAll(address, offeredHashes))
                && cache.isLibraryLoaded()) {
            entries = cache.acquireEntries(address, offeredHashes);
        }
        if (entries.isEmpty()) {
            withdrawAcceptance();
        } else {
            readOrAcceptDictionaries();
        }
    }

    void close() {
        onOffer(List.of());
    }

    /** The node then caches plain documents again, instead of decompressing each reply. */
    private void withdrawAcceptance() {
        if (hasAcceptedAny) {
            hasAcceptedAny = false;
            sendRequest(new DictionaryRequest.AcceptDictionaries(0));
        }
    }

    private void readOrAcceptDictionaries() {
        List<Decompressor> decompressors = new ArrayList<>();
        for (DictionaryCache.Entry entry : entries) {
            Decompressor decompressor = cache.findDecompressor(entry);
            if (decompressor != null) {
                decompressors.add(decompressor);
            } else if (download == null && cache.tryStartReading(entry)) {
                download = new Download(entry, new ByteArrayOutputStream());
            }
        }
        if (download != null) {
            sendRequest(new DictionaryRequest.ReadDictionary(
                    download.entry().getHash(), download.content().size()));
        } else if (decompressors.size() == entries.size()) {
            dictionaries = new DictionarySet(decompressors);
            isOfferAnswered = true;
            hasAcceptedAny = true;
            sendRequest(new DictionaryRequest.AcceptDictionaries(offerCount));
        }
    }

    private void addChunk(Download current, DictionaryRequest.Chunk chunk) {
        current.content().writeBytes(chunk.content());
        if (chunk.isLast() || current.content().size() > MAX_DICTIONARY_BYTES) {
            byte[] content = current.content().toByteArray();
            long hash = CompressionDictionary.computeHash(content);
            if (hash != current.entry().getHash()) {
                throw new IllegalArgumentException("a dictionary has the hash " + hash + "; expected "
                        + current.entry().getHash());
            }
            cache.finishReading(current.entry(), new Decompressor(content));
            download = null;
        }
    }

    private void abandonDownload() {
        if (download != null) {
            cache.finishReading(download.entry(), null);
            download = null;
        }
    }

    private void sendRequest(Request request) {
        isRequestPending = true;
        sender.accept(request);
    }
}
