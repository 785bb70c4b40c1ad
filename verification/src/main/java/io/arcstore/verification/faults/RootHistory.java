package io.arcstore.verification.faults;

import io.arcstore.routing.Document;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.limits.Padding;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The recorded calls on one root, and the translation between recorded values and stored documents.
 *
 * <p>The documents of a giant root are padded so that the cluster splits it. The history holds them without the
 * padding; damaged padding is not removed, so it fails the comparison.
 */
final class RootHistory {
    private static final String EMPTY_PADDING = "\"padding\":\"\"";
    private static final String PADDING = "\"padding\":\"" + "0123456789abcdef".repeat(128) + "\"";

    /** Bounds the search of the checker, which is exponential in both numbers. */
    private static final int MAX_CONCURRENT_CALLS = 10;

    private static final int MAX_UNKNOWN_WRITES = 24;

    private final String coordinate;
    private final boolean isGiant;
    private final HistoryRecorder recorder;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicInteger unknownWriteCount = new AtomicInteger();
    private final AtomicInteger lastValueId = new AtomicInteger();
    private final AtomicInteger lastOrderId = new AtomicInteger(12);
    private final Map<String, Long> observedVersions = new ConcurrentHashMap<>();
    private final Map<ObservedDocument, ObservedDocument> internedDocuments = new ConcurrentHashMap<>();
    private volatile List<SubringQuery> coveringQueries;

    RootHistory(String coordinate, boolean isGiant, LongSupplier clock) {
        this(coordinate, isGiant, new HistoryRecorder(clock));
    }

    /** The roots of a {@link RootGroup} share their {@code recorder}. */
    RootHistory(String coordinate, boolean isGiant, HistoryRecorder recorder) {
        this.coordinate = coordinate;
        this.isGiant = isGiant;
        this.recorder = recorder;
        this.coveringQueries = List.of(SubringQuery.ofDescendants(coordinate, 8, 5_000, false));
    }

    String getCoordinate() {
        return coordinate;
    }

    boolean isGiant() {
        return isGiant;
    }

    HistoryRecorder getRecorder() {
        return recorder;
    }

    /** Returns queries that together select every document, and of which each fits in one reply. */
    List<SubringQuery> getCoveringQueries() {
        return coveringQueries;
    }

    void setCoveringQueries(List<SubringQuery> queries) {
        coveringQueries = queries;
    }

    boolean tryBeginCall() {
        return callPermits.tryAcquire();
    }

    void endCall() {
        callCount.incrementAndGet();
        callPermits.release();
    }

    void countUnknownWrite() {
        unknownWriteCount.incrementAndGet();
    }

    /** Returns whether the workload should continue on a new root. */
    boolean isFull() {
        return callCount.get() >= (isGiant ? 20_000 : 2_000) || unknownWriteCount.get() >= MAX_UNKNOWN_WRITES;
    }

    /** Returns a document that no other write on this root stores. */
    String createValue() {
        return "{\"id\":" + lastValueId.incrementAndGet() + (isGiant ? "," + EMPTY_PADDING : "") + "}";
    }

    /** Returns a unique merge patch that sets one field and removes another. */
    String createPatch() {
        int valueId = lastValueId.incrementAndGet();
        return "{\"f" + valueId % 3 + "\":" + valueId + ",\"f" + (valueId + 1) % 3 + "\":null}";
    }

    int getLastOrderId() {
        return lastOrderId.get();
    }

    int allocateOrderId() {
        return lastOrderId.incrementAndGet();
    }

    /** Returns the highest version of the document that a client has seen, or 0. */
    long getObservedVersion(String documentCoordinate) {
        return observedVersions.getOrDefault(documentCoordinate, 0L);
    }

    void observeVersion(String documentCoordinate, long version) {
        observedVersions.merge(documentCoordinate, version, Math::max);
    }

    static byte[] encodeValue(String value) {
        return Padding.expandValue(value.replace(EMPTY_PADDING, PADDING));
    }

    static String decodeValue(byte[] json) {
        return Padding.abbreviateDocument(json).replace(PADDING, EMPTY_PADDING);
    }

    ObservedDocument observeDocument(Document document) {
        return observeDocument(document.getCoordinate().toString(), document.getVersion(), document.getJson());
    }

    ObservedDocument observeDocument(String documentCoordinate, long version, byte[] json) {
        ObservedDocument observed = new ObservedDocument(documentCoordinate, version, decodeValue(json));
        observeVersion(observed.coordinate(), observed.version());
        return internedDocuments.computeIfAbsent(observed, _ -> observed);
    }
}
