package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.EmptyIntervals.PieceInterval;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One attempt to read a snapshot across pieces: it reads the pieces that it needs, then asks each of them again for the
 * version of its last write. If none has changed, all pieces held what they returned at the moment between the two
 * phases. A transaction cannot be half visible at that moment, because a piece that it has locked does not answer.
 * Sealed intervals are skipped, and the second phase confirms with the home arc that they were still sealed.
 *
 * <p>The pieces of a step are read in parallel, each with an equal share of the unused reservation. With
 * {@link #SEQUENTIAL_BYTES} they are read one at a time instead, and the documents beyond the reply are discarded after each,
 * so the memory does not depend on the number of pieces or scans.
 */
final class ReadAttempt {
    /** One full reply, and the answer of one more piece. */
    static final long SEQUENTIAL_BYTES = 2 * ScanLimit.FULL_REPLY.maxBytes();

    private final NodeContext context;
    private final PieceRouter router;
    private final ReadConfirmer confirmer;
    private final EmptyIntervals emptyIntervals;
    private final ArcReplica home;
    private final Position root;
    private final long holdId;
    private final long holdNanos;
    private final long reservedBytes;
    private final Consumer<Response> callback;
    private final List<ScanMerger> mergers = new ArrayList<>();
    private final Map<Arc, Long> lastVersions = new LinkedHashMap<>();
    private final Map<PieceInterval, Long> sealIndexes = new LinkedHashMap<>();
    private final Set<String> nodes = new LinkedHashSet<>();
    private long receivedBytes;
    private int pendingCheckCount;
    private boolean hasStaleSeal;

    /** Whether the only request so far is a linearizable read of one piece, which needs no validation. */
    private boolean isSinglePiece;

    /** The objects that all attempts of a node share. */
    record Services(NodeContext context, PieceRouter router, ReadConfirmer confirmer, EmptyIntervals emptyIntervals) {}

    /** {@code callback} gets a result or a refusal, which is STALE_EPOCH if a piece has changed, and TOO_LARGE if {@code reservedBytes} is too little. */
    ReadAttempt(
            Services services,
            ArcReplica home,
            Position root,
            long holdNanos,
            long reservedBytes,
            Consumer<Response> callback) {
        this.context = services.context();
        this.router = services.router();
        this.confirmer = services.confirmer();
        this.emptyIntervals = services.emptyIntervals();
        this.home = home;
        this.root = root;
        this.holdId = context.random().nextLong();
        this.holdNanos = holdNanos;
        this.reservedBytes = reservedBytes;
        this.callback = callback;
    }

    /** With {@code expectsSinglePiece}, a first step that has only one piece takes no commit hold. */
    void start(List<Scan> scans, List<Arc> pieces, boolean expectsSinglePiece) {
        isSinglePiece = expectsSinglePiece;
        nodes.add(context.nodeId());
        scans.forEach(scan -> mergers.add(new ScanMerger(scan, pieces)));
        readNextPieces();
    }

    private void readNextPieces() {
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        for (ScanMerger merger : mergers) {
            for (Arc piece : takePiecesToScan(merger)) {
                readers.computeIfAbsent(piece, ignored -> new ArrayList<>()).add(merger);
            }
        }
        isSinglePiece &= sealIndexes.isEmpty() && lastVersions.size() + readers.size() == 1;
        if (readers.isEmpty() && isSinglePiece) {
            sendResult();
        } else if (readers.isEmpty()) {
            startValidation();
        } else if (reservedBytes == SEQUENTIAL_BYTES) {
            readSequentially(readers.entrySet().iterator());
        } else {
            long shareBytes = Math.max(0, reservedBytes - receivedBytes) / readers.size();
            readPieces(
                    readers,
                    new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), shareBytes),
                    holdNanos,
                    this::readNextPieces);
        }
    }

    private void readSequentially(Iterator<Map.Entry<Arc, List<ScanMerger>>> readers) {
        while (readers.hasNext()) {
            Map.Entry<Arc, List<ScanMerger>> next = readers.next();
            Arc piece = next.getKey();
            long stopBytes = 0;
            List<ScanMerger> pieceMergers = new ArrayList<>();
            long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
            for (ScanMerger merger : mergers) {
                long mergerBytes = merger.trimDocuments(remainingBytes);
                if (next.getValue().contains(merger) && !merger.endsBefore(piece)) {
                    pieceMergers.add(merger);
                    stopBytes = Math.max(stopBytes, remainingBytes - merger.sumBytesBefore(piece));
                }
                remainingBytes -= mergerBytes;
            }
            if (!pieceMergers.isEmpty()) {
                readPieces(
                        Map.of(piece, pieceMergers),
                        ScanLimit.stopAfter(stopBytes),
                        holdNanos,
                        () -> readSequentially(readers));
                return;
            }
        }
        readNextPieces();
    }

    private List<Arc> takePiecesToScan(ScanMerger merger) {
        List<Arc> pieces = new ArrayList<>();
        for (Arc piece :
                merger.takeNextPieces(next -> emptyIntervals.wasEmpty(PieceInterval.of(next, merger.getScan())))) {
            PieceInterval key = PieceInterval.of(piece, merger.getScan());
            Long sealIndex = emptyIntervals.findSealIndex(key);
            if (sealIndex == null) {
                pieces.add(piece);
            } else {
                sealIndexes.merge(key, sealIndex, Math::min);
            }
        }
        return pieces;
    }

    private void startValidation() {
        pendingCheckCount = sealIndexes.isEmpty() ? 1 : 2;
        Map<Arc, List<ScanMerger>> readers = new LinkedHashMap<>();
        lastVersions.keySet().forEach(piece -> readers.put(piece, List.of()));
        readPieces(readers, ScanLimit.FULL_REPLY, 0, this::completeCheck);
        if (!sealIndexes.isEmpty()) {
            long deadlineNanos = context.getNanos() + ReadConfirmer.TIMEOUT_NANOS;
            confirmer.confirm(new SealCheck(
                    home, root, Collections.min(sealIndexes.values()), deadlineNanos, this::onSealsChecked));
        }
    }

    private void onSealsChecked(boolean areValid, List<String> contactedNodes) {
        nodes.addAll(contactedNodes);
        if (!areValid) {
            hasStaleSeal = true;
            sealIndexes.keySet().forEach(emptyIntervals::removeSeal);
        }
        completeCheck();
    }

    private void completeCheck() {
        if (--pendingCheckCount > 0) {
            return;
        }
        if (hasStaleSeal) {
            reportConflict("the seals of the empty pieces could not be confirmed");
        } else {
            sendResult();
        }
    }

    private void reportConflict(String message) {
        context.counters().increment(Counter.CROSS_ARC_READ_CONFLICTS);
        callback.accept(Response.Refusal.of(ErrorCode.STALE_EPOCH, message));
    }

    private void readPieces(
            Map<Arc, List<ScanMerger>> readers, ScanLimit limit, long requestedHoldNanos, Runnable onUnchanged) {
        List<PieceRequest> requests = new ArrayList<>();
        readers.forEach((piece, pieceMergers) -> {
            List<Scan> scans =
                    pieceMergers.stream().map(merger -> merger.clipScan(piece)).toList();
            requests.add(
                    isSinglePiece
                            ? new PieceRequest.ReadSinglePiece(
                                    piece.id(), piece.extent(), root, scans, limit.stopBytes(), limit.maxBytes())
                            : new PieceRequest.ReadPiece(
                                    piece.id(),
                                    piece.extent(),
                                    root,
                                    scans,
                                    holdId,
                                    requestedHoldNanos,
                                    limit.stopBytes(),
                                    limit.maxBytes()));
        });
        router.callPieces(root, requests, responses -> {
            Iterator<Response> iterator = responses.iterator();
            for (Map.Entry<Arc, List<ScanMerger>> entry : readers.entrySet()) {
                if (!acceptResponse(entry.getKey(), entry.getValue(), iterator.next())) {
                    return;
                }
            }
            onUnchanged.run();
        });
    }

    /** Returns false if the response has ended the attempt. */
    private boolean acceptResponse(Arc piece, List<ScanMerger> pieceMergers, Response response) {
        if (!(response instanceof Response.PieceResult result)) {
            callback.accept(response);
            return false;
        }
        if (lastVersions.computeIfAbsent(piece, ignored -> result.lastVersion()) != result.lastVersion()) {
            reportConflict("arc " + piece.id() + " changed during the read");
            return false;
        }
        nodes.addAll(result.nodes());
        receivedBytes += ScanExecutor.sumReplyBytes(result.results());
        for (int index = 0; index < pieceMergers.size(); index++) {
            ScanResult scanResult = result.results().get(index);
            pieceMergers.get(index).addResult(piece, scanResult);
            PieceInterval key = PieceInterval.of(piece, pieceMergers.get(index).getScan());
            if (scanResult.documents().isEmpty() && !scanResult.hasMore()) {
                emptyIntervals.addEmptyScan(home, root, piece.id(), key);
            } else {
                emptyIntervals.removeInterval(key);
            }
        }
        return true;
    }

    private void sendResult() {
        context.counters().add(Counter.SEALED_SCANS_SKIPPED, sealIndexes.size());
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = ScanLimit.FULL_REPLY.stopBytes();
        for (ScanMerger merger : mergers) {
            ScanResult result = merger.createResult(remainingBytes);
            remainingBytes -= ScanExecutor.sumReplyBytes(List.of(result));
            results.add(result);
        }
        callback.accept(new Response.ReadResult(context.topology().get().getEpoch(), 0, List.copyOf(nodes), results));
    }
}
