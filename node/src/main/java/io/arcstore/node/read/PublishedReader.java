package io.arcstore.node.read;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Position;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.replica.PublishedReplica;
import io.arcstore.node.replica.PublishedReplica.AppliedState;
import io.arcstore.node.replica.PublishedReplicas;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.CompressedDocuments;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads and probes from {@link PublishedReplica}s, on any thread and without blocking it. A read captures the applied state, scans
 * the cache or has a reader thread scan the store, and then validates its capture.
 *
 * <p>It answers only what {@link ReadService} would answer without waiting and without a message. It declines everything else, refusals
 * included.
 */
public final class PublishedReader {
    private final String nodeId;
    private final PublishedReplicas replicas;
    private final ArcScanner scanner;
    private final ConfirmingVoter voter;
    private final Counters counters;
    private final Host host;

    /** The state of the whole node. Any thread may call these methods. */
    public interface Host {
        /** Returns false if the request must go to the event loop. Otherwise it keeps the node active. */
        boolean admitRequest();

        long getEpoch();

        boolean isSlow();

        /** Returns whether {@link io.arcstore.model.Feature#ARC_POSITIONS} is enabled. */
        boolean arePositionsEnabled();

        /** Returns the responder to use for a read that arrives now. */
        Consumer<Response> observeRead(Consumer<Response> responder);
    }

    public PublishedReader(
            String nodeId,
            PublishedReplicas replicas,
            ArcScanner scanner,
            ConfirmingVoter voter,
            Counters counters,
            Host host) {
        this.nodeId = nodeId;
        this.replicas = replicas;
        this.scanner = scanner;
        this.voter = voter;
        this.counters = counters;
        this.host = host;
    }

    /** Returns the dictionaries of the compressed documents in results. */
    public DictionarySet getDictionarySet() {
        return scanner.getStore().getDictionarySet();
    }

    public List<CompressionDictionary> listDictionaries() {
        return scanner.getStore().listDictionaries();
    }

    /** {@code request} is authorized, but its content is not trusted. */
    public void offerRequest(Request request, ReadCaller caller) {
        boolean isAccepted = switch (request) {
            case Request.TentativeRead tentative -> startRead(tentative.read(), tentative, caller);
            case Request.Read read -> startRead(read, null, caller);
            case Request.Probe probe -> answerProbe(probe, caller);
            default -> false;
        };
        if (!isAccepted) {
            caller.onDeclined();
        }
    }

    private boolean answerProbe(Request.Probe probe, ReadCaller caller) {
        if (probe.isLeaderQuery() || !host.admitRequest()) {
            return false;
        }
        caller.onResponse(voter.answerClientProbe(probe, host.isSlow(), null));
        return true;
    }

    private boolean startRead(Request.Read read, Request.@Nullable TentativeRead tentative, ReadCaller caller) {
        Position root = read.root();
        PublishedReplica replica = replicas.find(read.arcId());
        AppliedState state = replica == null ? null : replica.findAppliedState();
        if (root == null
                || replica == null
                || state == null
                || read.partitionStep() != null
                || Scan.findIndex(read.scans()) != null
                || !ReadService.isValid(read)) {
            return false;
        }
        long rootHash = root.getRootHash();
        // An applied membership is also the latest one in the log, because any later one would affect the root.
        if (!ReadService.isServedBy(state.arc(), read)
                || state.transactions().isLocked(rootHash)
                || !replica.hasPosition(state, read.seenPosition())
                || !replica.isCurrent(state, rootHash)) {
            return false;
        }
        long leaderTerm = state.leaderTerm() == replica.getLogState().term() ? state.leaderTerm() : 0;
        int ownVoters = ClientQuorum.findVoterBits(
                state.membership(), nodeId, replica.getSelf().incarnationId());
        ClientQuorum quorum = ownVoters != 0 && tentative != null && (leaderTerm != 0 || tentative.isLogProbed())
                ? ClientQuorum.find(state.membership(), ownVoters, tentative.confirmingVoterId())
                : null;
        if ((quorum == null && !state.membership().isQuorum(ownVoters)) || !host.admitRequest()) {
            return false;
        }
        CapturedRead captured = new CapturedRead(read, root, replica, state, leaderTerm, quorum, caller);
        caller.runStep(captured::scanRoot);
        return true;
    }

    private static boolean hasCompressedDocuments(List<ScanResult> results) {
        for (int index = 0; index < results.size(); index++) {
            if (results.get(index).documents() instanceof CompressedDocuments) {
                return true;
            }
        }
        return false;
    }

    private final class CapturedRead {
        private final Request.Read read;
        private final Position root;
        private final PublishedReplica replica;
        private final AppliedState state;
        private final long leaderTerm;
        /** Null if this replica is a quorum by itself. */
        private final @Nullable ClientQuorum quorum;

        private final ReadCaller caller;
        private final Consumer<Response> responder;

        CapturedRead(
                Request.Read read,
                Position root,
                PublishedReplica replica,
                AppliedState state,
                long leaderTerm,
                @Nullable ClientQuorum quorum,
                ReadCaller caller) {
            this.read = read;
            this.root = root;
            this.replica = replica;
            this.state = state;
            this.leaderTerm = leaderTerm;
            this.quorum = quorum;
            this.caller = caller;
            this.responder = host.observeRead(caller::onResponse);
        }

        void scanRoot() {
            List<ScanResult> cached =
                    scanner.scanCache(state.keyspace(), root, read.scans(), caller.acceptsCompression());
            if (cached != null) {
                caller.runStep(() -> validateResults(cached));
            } else if (caller.getRequestClass() == RequestClass.LARGE
                    // Its cancellation must find it on the event loop.
                    || read.cancellationId() != 0
                    || !scanner.tryScanStore(
                            state.keyspace(), state.arc(), root, read.scans(), caller, this::validateResults)) {
                caller.onDeclined();
            }
        }

        private void validateResults(@Nullable List<ScanResult> results) {
            if (results == null
                    || !isCaptureCurrent()
                    || OverlayBuilder.isAnyAffected(read.scans(), results, state.secondaryIntents())) {
                caller.onDeclined();
                return;
            }
            countRead(results);
            List<String> nodeIds = quorum == null
                    ? List.of(nodeId)
                    : List.of(nodeId, quorum.probedVoter().nodeId());
            ArcPosition position = host.arePositionsEnabled()
                    ? state.lineage().createPosition(state.arc(), state.appliedTerm(), state.appliedIndex())
                    : null;
            Response.ReadResult result = new Response.ReadResult(
                    host.getEpoch(), state.appliedIndex(), nodeIds, results, null, position, List.of());
            responder.accept(
                    quorum == null
                            ? result
                            : quorum.createResult(result, leaderTerm, state.appliedIndex(), host.isSlow()));
        }

        private boolean isCaptureCurrent() {
            return replica.isCurrent(state, root.getRootHash());
        }

        private void countRead(List<ScanResult> results) {
            replica.countRead();
            scanner.countPage(results);
            counters.increment(Counter.READS);
            counters.increment(Counter.PUBLISHED_READS);
            if (hasCompressedDocuments(results)) {
                counters.increment(Counter.COMPRESSED_READS);
            }
            if (quorum != null) {
                counters.increment(Counter.TENTATIVE_READS);
            }
            if (leaderTerm == 0) {
                counters.increment(Counter.LEADERLESS_READS);
            }
        }
    }
}
