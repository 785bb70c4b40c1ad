package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import io.arcstore.server.bulk.Retries;
import io.arcstore.server.bulk.ThrottledWriter;
import io.arcstore.server.restore.RangeRestorer;
import io.arcstore.server.restore.RestoreMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Restores the roots of a prefix that a unique index has refused, once all tasks have ended.
 *
 * <p>It computes their writes again in this process. A root is written after those that still hold its values, and roots that hold each other's
 * values are written in one transaction. Every write passes the index, so a wrong order can only cause a refusal.
 */
final class RefusedRoots {
    private static final long MAX_OPERATION_BYTES = 128 << 20;
    private static final String ADVICE =
            "stop the writers, delete the unique index, repeat the restore, and create the index again";

    private final ArcstoreClient client;
    private final RestoreSource source;
    private final long restoreId;
    private final RootDepths rootDepths;
    private final RestoreMapping mapping;
    private final List<CompiledIndex> uniqueIndexes;
    private final List<RestoreTask> tasks = new ArrayList<>();
    private final Set<Position> roots = new HashSet<>();
    private final Map<Position, List<Operation>> operationsByRoot = new TreeMap<>();

    /** The refused root that has each value now. The threads of the client fill it. */
    private final Map<UniqueValue, Position> holders = new ConcurrentHashMap<>();

    private long operationBytes;

    private record UniqueValue(long indexId, ByteBuffer values) {}

    RefusedRoots(ArcstoreClient client, RestoreSource source, RestoreTask.Selection selection, long restoreId) {
        this.client = client;
        this.source = source;
        this.restoreId = restoreId;
        Topology topology = client.fetchTopology();
        this.rootDepths = topology.getSettings().rootDepths();
        this.mapping = new RestoreMapping(selection, rootDepths);
        this.uniqueIndexes = topology.getCluster().getIndexCatalog().indexes().stream()
                .filter(index -> index.definition().isUnique())
                .map(index -> new CompiledIndex(index.id(), index.definition()))
                .toList();
    }

    /** Any thread may call it, before {@link #restoreRoots}. {@code taskRoots} is not empty. */
    synchronized void addRoots(RestoreTask task, List<Position> taskRoots) {
        roots.addAll(taskRoots);
        if (roots.size() > RestoreCounts.MAX_REFUSED_ROOTS) {
            throw createLimitError(RestoreCounts.MAX_REFUSED_ROOTS + " roots");
        }
        Interval interval = Objects.equals(
                        task.selection().prefix(), task.selection().target())
                ? new Interval(
                        Collections.min(taskRoots), Collections.max(taskRoots).getSubtreeEnd())
                : task.interval();
        tasks.add(new RestoreTask(task.selection(), task.phase(), interval, restoreId));
    }

    /** Restores all roots that it can, and then throws UNIQUE_VIOLATION if others remain. */
    void restoreRoots() throws IOException {
        for (RestoreTask task : tasks) {
            RangeRestorer restorer = new RangeRestorer(task, rootDepths, this::readLivePage, this::collectOperations);
            source.readDocuments(task, restorer::addDocument);
            var _ = restorer.finishRange();
        }
        List<Position> failedRoots = new ArrayList<>();
        String firstReason = null;
        for (List<Position> group : listGroups()) {
            try {
                writeGroup(group);
            } catch (ArcstoreException refusal) {
                if (refusal.getCode() != ErrorCode.UNIQUE_VIOLATION && refusal.getCode() != ErrorCode.TOO_LARGE) {
                    throw refusal;
                }
                failedRoots.addAll(group);
                firstReason = firstReason == null ? refusal.getMessage() : firstReason;
            }
        }
        if (!failedRoots.isEmpty()) {
            throw new ArcstoreException(
                    ErrorCode.UNIQUE_VIOLATION,
                    "all roots are restored except " + failedRoots.size() + " that a unique index refuses, such as "
                            + failedRoots.stream()
                                    .limit(RestoreCounts.MAX_NAMED_ROOTS)
                                    .map(PositionCodec::decodePath)
                                    .collect(Collectors.joining(", "))
                            + " (" + firstReason + "); change the documents that have their values, or " + ADVICE);
        }
    }

    private CompletableFuture<ExportPage> readLivePage(String cursor) {
        return client.exportPageAsync(null, cursor).thenApply(page -> {
            page.documents().stream()
                    .map(Document::stored)
                    .filter(document -> mapping.isInTarget(document.position()))
                    .forEach(document -> addHolder(document.position(), document.json()));
            return page;
        });
    }

    private void addHolder(Position position, byte[] json) {
        Position root = mapping.findScope(position);
        if (roots.contains(root)) {
            listUniqueValues(position, json).forEach(value -> holders.put(value, root));
        }
    }

    /** Other roots differ from the source only by the writes that have followed their restore. */
    private CompletableFuture<Long> collectOperations(List<Operation> operations) {
        Position root = mapping.findScope(encodePosition(operations.getFirst()));
        if (roots.contains(root)) {
            operationBytes += ThrottledWriter.countBytes(operations);
            if (operationBytes > MAX_OPERATION_BYTES) {
                throw createLimitError(MAX_OPERATION_BYTES + " bytes");
            }
            operationsByRoot.computeIfAbsent(root, _ -> new ArrayList<>()).addAll(operations);
        }
        return CompletableFuture.completedFuture(0L);
    }

    private List<List<Position>> listGroups() {
        DependencyGraph<Position> graph = new DependencyGraph<>();
        operationsByRoot.forEach((root, operations) -> operations.stream()
                .filter(operation -> operation.kind() == Mutation.Kind.PUT)
                .flatMap(put -> listUniqueValues(encodePosition(put), put.json()).stream())
                .map(holders::get)
                .filter(holder -> holder != null && operationsByRoot.containsKey(holder))
                .distinct()
                .forEach(holder -> graph.addDependency(root, holder)));
        return graph.listComponents(operationsByRoot.keySet());
    }

    private void writeGroup(List<Position> group) {
        List<Operation> operations = group.stream()
                .flatMap(root -> Objects.requireNonNull(operationsByRoot.get(root)).stream())
                .toList();
        Supplier<CompletableFuture<Long>> write =
                () -> BulkWriters.writeRestoreTransaction(client, restoreId, operations);
        Retries.awaitCall("a write of the restore", write.get(), write);
    }

    private List<UniqueValue> listUniqueValues(Position position, byte[] json) {
        List<UniqueValue> uniqueValues = new ArrayList<>();
        for (CompiledIndex index : uniqueIndexes) {
            byte[] values = index.getPattern().matchesPosition(position) ? index.findValues(json) : null;
            if (values != null) {
                uniqueValues.add(new UniqueValue(index.getId(), ByteBuffer.wrap(values)));
            }
        }
        return uniqueValues;
    }

    private Position encodePosition(Operation operation) {
        return PositionCodec.encode(Coordinate.parse(operation.coordinate()), rootDepths);
    }

    private static ArcstoreException createLimitError(String limit) {
        return new ArcstoreException(
                ErrorCode.UNIQUE_VIOLATION, "unique indexes have refused more than " + limit + "; " + ADVICE);
    }
}
