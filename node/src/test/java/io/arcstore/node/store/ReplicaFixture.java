package io.arcstore.node.store;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.replica.PublishedReplica;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.ArcLineage;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.storage.api.DocumentStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A real log, published state, cache and overlay with one root, over a store whose calls complete at once. */
final class ReplicaFixture {
    private static final Position FIRST = PositionCodec.encode(Coordinate.parse("users/1/a"), RootDepths.DEFAULT);
    private static final Position SECOND = PositionCodec.encode(Coordinate.parse("users/1/b"), RootDepths.DEFAULT);
    private static final long ROOT_HASH = FIRST.getRootHash();
    private static final List<Scan> SCANS = List.of(Scan.ofDocument(FIRST), Scan.ofDocument(SECOND));
    private static final Arc ARC =
            Arc.createInitial(1, new Extent(new Interval(Position.MIN, Position.MAX), null), List.of("n1"));
    private static final Membership MEMBERSHIP = Membership.createInitial(1, ARC.owners());
    private static final NodeOptions OPTIONS = new NodeOptions(1 << 20, 1 << 20, 1 << 20, 1 << 16, 64, 1, 2);
    private static final Scheduler IDLE_SCHEDULER = new Scheduler() {
        @Override
        public long getNanos() {
            return 0;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }

        @Override
        public void defer(Runnable task) {}

        @Override
        public void schedule(long delayNanos, Runnable task) {}
    };

    private final RaftLog log = new RaftLog();
    private final BufferedStore store = new BufferedStore(createStore(), IDLE_SCHEDULER, OPTIONS);
    private final PublishedReplica published;
    private Keyspace keyspace = store.createKeyspace(ARC);
    private volatile StoreVersion stored = new StoreVersion(listDocuments(1), 0);

    private record StoreVersion(List<StoredDocument> documents, long batchCount) {}

    ReplicaFixture() {
        log.attachToState(1, 1, MEMBERSHIP);
        published = new PublishedReplica(MEMBERSHIP.getVoter(0), 1, log);
        publishApplied(1);
    }

    void appendEntry() {
        log.replay(new LogSlice(1, 1, List.of(new Entry(2, ROOT_HASH, new byte[1], null)), 2, 2), 1);
        published.publishLog(2, log);
    }

    void applyEntry() {
        listDocuments(2).forEach(document -> store.putDocument(keyspace, document));
        publishApplied(2);
    }

    void writeStore() {
        store.runAfterWrites(() -> {});
    }

    void installSnapshot() {
        published.withdrawApplied();
        stored = new StoreVersion(List.of(), 0);
        keyspace = store.createKeyspace(ARC);
        stored = new StoreVersion(listDocuments(2), 0);
        publishApplied(2);
    }

    /** Returns the term and the bound of the root. */
    String probeRoot() {
        PublishedReplica.LogState state = published.getLogState();
        return state.term() + " " + state.keys().findAffectingBound(ROOT_HASH, 1);
    }

    /** Captures, scans and validates. Returns the versions of the documents, or "declined". */
    String readRoot() {
        PublishedReplica.AppliedState state = published.findAppliedState();
        if (state == null) {
            return "declined";
        }
        List<ScanResult> results = new ArrayList<>();
        Optional.ofNullable(store.scanCache(state.keyspace(), ROOT_HASH, SCANS))
                .ifPresentOrElse(
                        results::addAll,
                        () -> store.scanRootDetached(
                                state.keyspace(),
                                ROOT_HASH,
                                SCANS,
                                ScanLimit.FULL_REPLY,
                                100,
                                false,
                                outcome -> results.addAll(((ScanOutcome.Results) outcome.orElseThrow()).results())));
        if (!published.isCurrent(state, ROOT_HASH)) {
            return "declined";
        }
        return results.stream()
                .map(result -> result.documents().isEmpty()
                        ? "absent"
                        : Long.toString(result.documents().getFirst().version()))
                .collect(Collectors.joining(" "));
    }

    private void publishApplied(long index) {
        published.publishApplied(new PublishedReplica.AppliedState(
                published.getGeneration(),
                ARC,
                MEMBERSHIP,
                keyspace,
                0,
                index,
                index,
                Transactions.NONE,
                List.of(),
                index,
                ArcLineage.EMPTY));
    }

    private static List<StoredDocument> listDocuments(long version) {
        return List.of(
                new StoredDocument(FIRST, version, new byte[] {'1'}),
                new StoredDocument(SECOND, version, new byte[] {'1'}));
    }

    @SuppressWarnings("unchecked")
    private DocumentStore createStore() {
        return (DocumentStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DocumentStore.class}, (_, method, arguments) -> {
                    switch (method.getName()) {
                        case "write" -> {
                            stored = new StoreVersion(listDocuments(2), 1);
                            ((Runnable) arguments[1]).run();
                        }
                        case "readDetached" -> {
                            StoreVersion version = stored;
                            NavigableMap<Position, StoredDocument> documents = new TreeMap<>();
                            version.documents().forEach(document -> documents.put(document.position(), document));
                            ((Consumer<Object>) arguments[1])
                                    .accept(((DocumentStore.VersionedRead<?>) arguments[0])
                                            .run(new MapView(documents), version.batchCount()));
                        }
                        default -> throw new UnsupportedOperationException(method.getName());
                    }
                    return null;
                });
    }
}
