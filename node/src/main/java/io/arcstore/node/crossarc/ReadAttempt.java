package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One attempt to read a snapshot across pieces: it reads the pieces that it needs, then asks each of them again for the
 * version of its last write. If none has changed, all pieces held what they returned at the moment between the two
 * phases. A transaction cannot be half visible at that moment, because a piece that it has locked does not answer.
 */
final class ReadAttempt {
    private final NodeContext context;
    private final PieceRouter router;
    private final EmptyPieces emptyPieces;
    private final Position root;
    private final long holdId;
    private final long holdNanos;
    private final Consumer<Response> callback;
    private final List<ScanMerger> mergers = new ArrayList<>();
    private final Map<Arc, Long> lastVersions = new LinkedHashMap<>();
    private final Map<Arc, Scan> emptyScans = new LinkedHashMap<>();
    private final Set<String> nodes = new LinkedHashSet<>();

    /** {@code callback} gets a result or a refusal, which is STALE_EPOCH if a piece has changed. */
    ReadAttempt(
            NodeContext context,
            PieceRouter router,
            EmptyPieces emptyPieces,
            Position root,
            long holdNanos,
            Consumer<Response> callback) {
        this.context = context;
        this.router = router;
        this.emptyPieces = emptyPieces;
        this.root = root;
        this.holdId = context.random().nextLong();
        this.holdNanos = holdNanos;
        this.callback = callback;
    }

    void start(List<Scan> scans, List<Arc> pieces) {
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
        if (readers.isEmpty()) {
            lastVersions.keySet().forEach(piece -> readers.put(piece, List.of()));
            readPieces(readers, 0, this::sendResult);
        } else {
            readPieces(readers, holdNanos, this::readNextPieces);
        }
    }

    /** A piece that was empty counts as read at the version that it had then. */
    private List<Arc> takePiecesToScan(ScanMerger merger) {
        List<Arc> pieces = new ArrayList<>();
        for (Arc piece : merger.takeNextPieces(next -> emptyPieces.findVersion(next, merger.getScan()) != null)) {
            Long version = emptyPieces.findVersion(piece, merger.getScan());
            if (version == null || !version.equals(lastVersions.computeIfAbsent(piece, _ -> version))) {
                pieces.add(piece);
            }
        }
        return pieces;
    }

    private void readPieces(Map<Arc, List<ScanMerger>> readers, long requestedHoldNanos, Runnable onUnchanged) {
        List<PieceRequest> requests = new ArrayList<>();
        readers.forEach((piece, pieceMergers) -> requests.add(new PieceRequest.ReadPiece(
                piece.id(),
                piece.extent(),
                root,
                pieceMergers.stream().map(merger -> merger.clipScan(piece)).toList(),
                holdId,
                requestedHoldNanos)));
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
            lastVersions.keySet().forEach(emptyPieces::removePiece);
            context.counters().increment(Counter.CROSS_ARC_READ_CONFLICTS);
            callback.accept(
                    Response.Refusal.of(ErrorCode.STALE_EPOCH, "arc " + piece.id() + " changed during the read"));
            return false;
        }
        nodes.addAll(result.nodes());
        for (int index = 0; index < pieceMergers.size(); index++) {
            ScanResult scanResult = result.results().get(index);
            pieceMergers.get(index).addResult(piece, scanResult);
            if (scanResult.documents().isEmpty() && !scanResult.hasMore()) {
                emptyScans.put(piece, pieceMergers.get(index).getScan());
            }
        }
        return true;
    }

    private void sendResult() {
        emptyScans.forEach(
                (piece, scan) -> emptyPieces.addResult(piece, scan, Objects.requireNonNull(lastVersions.get(piece))));
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = BufferedStore.MAX_SCAN_BYTES;
        for (ScanMerger merger : mergers) {
            ScanResult result = merger.createResult(remainingBytes);
            remainingBytes -= result.documents().stream()
                    .mapToLong(ScanExecutor::getReplyBytes)
                    .sum();
            results.add(result);
        }
        callback.accept(new Response.ReadResult(context.topology().get().getEpoch(), 0, List.copyOf(nodes), results));
    }
}
