package io.arcstore.archive.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Index;
import io.arcstore.model.IndexCatalog;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A cluster whose state is a list of changes, with a clock that the test advances. Its documents change while a base is read. */
final class FakeHost implements ArchiveHost {
    private static final int POSITION_COUNT = 64;

    private final Archive archive;
    private final IndexHistory indexHistory = new IndexHistory();
    private volatile Topology topology;
    private final List<String> nodeIds = List.of("n1", "n2", "n3");
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ChangeRecord> changes = new ArrayList<>();
    private final TreeSet<Position> boundaries = new TreeSet<>(List.of(Position.MIN, Position.MAX));
    private long timeMicros = 1_000_000 * ChangeRecord.MICROS_PER_SECOND;
    private long retainedSecond;
    private long gapSecond;
    private int baseTaskCount;

    /** Runs before each task, on the thread of the caller, and may throw its failure. */
    volatile Runnable beforeTask = () -> {};

    FakeHost(Archive archive) {
        this.archive = archive;
        this.topology = Topology.create(InitialPlacement.create(
                "cluster",
                ClusterSettings.DEFAULT,
                nodeIds.stream()
                        .map(nodeId -> new Member(nodeId, nodeId + ":1", nodeId, nodeId, 1, false))
                        .toList()));
    }

    /** Adds changes in the next {@code seconds}. */
    synchronized void advanceTime(int seconds) {
        long endMicros = timeMicros + seconds * ChangeRecord.MICROS_PER_SECOND;
        while (timeMicros < endMicros) {
            timeMicros += random.nextInt(1, 200_000);
            Position position = drawPosition();
            byte[] json =
                    random.nextInt(4) == 0 ? null : Long.toString(timeMicros).getBytes(UTF_8);
            changes.add(new ChangeRecord(
                    json == null ? ChangeRecord.Type.DELETE : ChangeRecord.Type.PUT,
                    position,
                    timeMicros,
                    timeMicros,
                    json,
                    null,
                    false));
        }
    }

    synchronized void setIndexes(List<IndexDefinition> definitions) {
        List<Index> indexes = definitions.stream()
                .map(definition -> new Index(definition, definition.name().hashCode(), 1, null))
                .toList();
        ClusterState cluster = topology.getCluster().copyWith(copy -> copy.indexCatalog = new IndexCatalog(1, indexes));
        topology = topology.apply(
                new TopologyDelta("cluster", topology.getEpoch(), topology.getEpoch() + 1, cluster, List.of()));
        indexHistory.recordDefinitions(getSecond(), definitions);
    }

    synchronized void splitArc() {
        boundaries.add(drawPosition());
    }

    synchronized void expireChanges() {
        retainedSecond = getSecond();
    }

    synchronized void acceptLoss() {
        gapSecond = getSecond();
    }

    synchronized long getSecond() {
        return timeMicros / ChangeRecord.MICROS_PER_SECOND;
    }

    synchronized int getBaseTaskCount() {
        return baseTaskCount;
    }

    /** Returns the versions by position. */
    synchronized NavigableMap<Position, Long> computeState(long lastMicros) {
        NavigableMap<Position, Long> versions = new TreeMap<>();
        changes.stream()
                .filter(change -> change.timeMicros() <= lastMicros)
                .forEach(change -> applyChange(versions, change));
        return versions;
    }

    static void applyChange(NavigableMap<Position, Long> versions, ChangeRecord change) {
        versions.compute(change.position(), (_, _) -> change.json() == null ? null : (Long) change.version());
    }

    private Position drawPosition() {
        return Position.fromHash(random.nextInt(POSITION_COUNT) * Long.divideUnsigned(-1, POSITION_COUNT));
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public List<Manifest.IndexSet> listIndexHistory() {
        return indexHistory.listIndexSets();
    }

    @Override
    public synchronized ArcSurvey surveyArcs(long createdEpoch, long endSecond) {
        timeMicros = Math.max(timeMicros, endSecond * ChangeRecord.MICROS_PER_SECOND);
        long newestSecond = changes.isEmpty() ? 0 : changes.getLast().getSecond();
        return new ArcSurvey(
                getSecond(), getSecond() + 1, retainedSecond, getSecond(), newestSecond, gapSecond, nodeIds);
    }

    @Override
    public void confirmArchive(long createdEpoch) {}

    @Override
    public synchronized List<Arc> findCoveringArcs(Interval interval) {
        return boundaries.headSet(Position.MAX).stream()
                .map(start -> new Interval(start, boundaries.higher(start)))
                .filter(interval::overlaps)
                .map(arcInterval -> Arc.createInitial(1, new Extent(arcInterval, null), nodeIds))
                .toList();
    }

    @Override
    public CompletableFuture<Response> callNode(String nodeId, Request request, Duration timeout) {
        try {
            beforeTask.run();
            return CompletableFuture.completedFuture(new ArchiveResponse.WrittenFiles(
                    ArchiveWorker.runTask(this, archive, (ArchiveRequest.Task) request)));
        } catch (IOException | InterruptedException | ArcstoreException e) {
            return CompletableFuture.completedFuture(Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, e.toString()));
        }
    }

    @Override
    public synchronized ChangeStream openChanges(
            long createdEpoch, ChangeFilter filter, long firstSecond, long endSecond) {
        if (firstSecond < retainedSecond) {
            throw new ArcstoreException(ErrorCode.CURSOR_EXPIRED, "expired");
        }
        Iterator<List<ChangeRecord>> pages = Stream.of(changes.stream()
                        .filter(change -> change.getSecond() >= firstSecond && change.getSecond() < endSecond)
                        .filter(filter::selectsChange)
                        .toList())
                .iterator();
        return () -> pages.hasNext() ? pages.next() : null;
    }

    @Override
    public synchronized DocumentStream openDocuments(ArchiveRequest.WriteBaseFile request) {
        Interval interval = request.extent().interval();
        if (findCoveringArcs(interval).size() > 1) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the arc has been split");
        }
        baseTaskCount++;
        advanceTime(1);
        long endSecond = getSecond() + 1;
        Iterator<StoredDocument> documents =
                computeState(timeMicros).subMap(interval.start(), interval.end()).entrySet().stream()
                        .map(entry -> new StoredDocument(entry.getKey(), entry.getValue(), new byte[] {'1'}))
                        .iterator();
        return new DocumentStream() {
            @Override
            public long getEndSecond() {
                return endSecond;
            }

            @Override
            public List<StoredDocument> readDocuments() {
                return documents.hasNext() ? List.of(documents.next()) : List.of();
            }

            @Override
            public void close() {}
        };
    }
}
