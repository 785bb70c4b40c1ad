package io.arcstore.verification.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The documents of one root, by id. It is immutable; an update copies one chunk and adjusts the hash, so a root with
 * thousands of documents costs little more per step than a root with ten.
 */
final class RootState {
    private static final int CHUNK_LENGTH = 32;

    /**
     * The state of one coordinate.
     *
     * @param value null when the document is absent
     * @param lastVersion the last version with a known number; it outlives a delete
     * @param isUnobserved whether the value comes from a later write, whose version no client saw
     * @param pendingObserverCount the observations of {@code lastVersion} that are not linearized yet
     */
    record Document(@Nullable JsonNode value, long lastVersion, boolean isUnobserved, int pendingObserverCount) {
        static final Document INITIAL = new Document(null, 0, false, 0);

        boolean hasVersion(long version) {
            return value != null && !isUnobserved && lastVersion == version;
        }

        @Override
        public String toString() {
            return value == null
                    ? "absent"
                    : value + " at " + (isUnobserved ? "a new version" : "version " + lastVersion);
        }
    }

    private final Document[][] chunks;
    private final int hash;

    private RootState(Document[][] chunks, int hash) {
        this.chunks = chunks;
        this.hash = hash;
    }

    static RootState createEmpty(int documentCount) {
        Document[] chunk = new Document[Math.min(documentCount, CHUNK_LENGTH)];
        Arrays.fill(chunk, Document.INITIAL);
        Document[][] chunks = new Document[Math.ceilDiv(documentCount, CHUNK_LENGTH)][];
        Arrays.fill(chunks, chunk);
        return new RootState(chunks, 0);
    }

    Document getDocument(int id) {
        return chunks[id / CHUNK_LENGTH][id % CHUNK_LENGTH];
    }

    RootState withDocument(int id, Document document) {
        Document[][] copy = chunks.clone();
        copy[id / CHUNK_LENGTH] = copy[id / CHUNK_LENGTH].clone();
        copy[id / CHUNK_LENGTH][id % CHUNK_LENGTH] = document;
        return new RootState(copy, hash - hashDocument(id, getDocument(id)) + hashDocument(id, document));
    }

    private static int hashDocument(int id, Document document) {
        long mixed = (((long) id << 32) + document.hashCode()) * 0x9E3779B97F4A7C15L;
        return Long.hashCode((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RootState state && hash == state.hash && Arrays.deepEquals(chunks, state.chunks);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
