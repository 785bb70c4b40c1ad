package io.arcstore.client;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.CapturedArc;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster. Create one per process and close it at the end.
 *
 * <p>Every failure is an {@link ArcstoreException}: blocking methods throw it, and asynchronous methods complete their
 * future with it. A failed write has not been and never will be applied, unless the code is {@link
 * ErrorCode#OUTCOME_UNKNOWN}. A write returns the version of every document that it stored.
 *
 * <p>Futures complete on an I/O thread, so their dependent actions must not block. There, a blocking method throws {@link
 * IllegalStateException}, and so does waiting for a future of a client.
 *
 * <p>An interrupt ends a blocking method with UNAVAILABLE, or with OUTCOME_UNKNOWN during a write. The thread stays interrupted.
 */
public interface ArcstoreClient extends AutoCloseable {
    /** Creates a client and fetches the topology. Throws UNAVAILABLE or UNAUTHENTICATED if no seed supplies it. */
    static ArcstoreClient connect(ClientOptions options) {
        ArcstoreClient client = open(options);
        try {
            client.fetchTopology();
            return client;
        } catch (RuntimeException failure) {
            client.close();
            throw failure;
        }
    }

    /** Creates a client that contacts no node before its first call, so the cluster need not exist yet. */
    static ArcstoreClient open(ClientOptions options) {
        return new NettyClient(
                options, () -> IoThreads.create(options.ioThreadCount()), null, /* isBulkWriter= */ false);
    }

    /** Reads one linearizable snapshot of {@code subrings}, which must lie in one root. */
    CompletableFuture<Page> readAsync(String coordinate, List<Subring> subrings);

    /** Gets up to 1,000 documents of any roots, in order, with at most 16 MiB. Each is linearizable, but together they are no snapshot. */
    CompletableFuture<List<Optional<Document>>> getManyAsync(List<String> coordinates);

    /**
     * Reads the page of {@code query} at its cursor. A scan is not a snapshot: it yields each document that matches throughout
     * exactly once, also across splits and moves.
     */
    CompletableFuture<ScanPage> scanPageAsync(ScanQuery query);

    /** Reads the page of {@code query} at its cursor. It has every write that was acknowledged before the call; within a root it is one snapshot. */
    CompletableFuture<QueryPage> queryPageAsync(IndexQuery query);

    /** Applies {@code operations}, which must lie in one root, atomically and in order. */
    CompletableFuture<Long> batchAsync(List<Operation> operations);

    /** Like {@link #batchAsync}, and also yields the sums of increments and the documents of gets. */
    CompletableFuture<WriteResult> executeBatchAsync(List<Operation> operations);

    /** Like {@link #executeBatchAsync}, for operations in up to 100 roots. A cluster without transactions refuses it with INVALID_REQUEST. */
    CompletableFuture<WriteResult> executeTransactionAsync(List<Operation> operations);

    /**
     * Reads the next part of an export of the subtree of {@code coordinate}, which may be above the root, or of the
     * whole cluster for null. An export is not a snapshot: it yields each document that exists throughout exactly once,
     * also across splits and moves.
     */
    CompletableFuture<ExportPage> exportPageAsync(@Nullable String coordinate, @Nullable String cursor);

    /** Reads the next changes of one shard of a feed. The read timeout starts after the wait of {@code request}. */
    CompletableFuture<FeedPage> readFeedAsync(ChangeRequest.ReadFeed request);

    /** Finds the arcs of the subtree of {@code coordinate}, and asks their owners for the current leaders. */
    CompletableFuture<Location> locateAsync(String coordinate);

    /** Asks every member for its status, in parallel. */
    CompletableFuture<ClusterStatus> getStatusAsync();

    /** Fetches the topology of any node. It can be behind the controller's. */
    CompletableFuture<Topology> fetchTopologyAsync();

    /** Returns the newest topology that the client has, without a call. It is null before the first one. */
    @Nullable
    Topology findTopology();

    /**
     * For gateways: asks any node whose topology has at least {@code minEpoch} for the permissions of {@code token}. It fails
     * with UNAUTHENTICATED if that token is unknown or revoked. The caller checks the expiry time of the result.
     */
    CompletableFuture<AccessToken> resolveTokenAsync(String token, long minEpoch);

    /**
     * Sends {@code request} once to {@code node}: a member id, or {@code host:port}. A {@link Response.ErrorResponse} is a
     * normal result here. Its code is UNAVAILABLE if the request was not sent, and OUTCOME_UNKNOWN if it had no answer.
     */
    CompletableFuture<Response> callNodeAsync(String node, Request request, Duration timeout);

    /**
     * Sends {@code request} to the leader of the controller, and repeats it after a leader change or a lost connection,
     * so it must be idempotent. A {@link Response.ErrorResponse} is a normal result here, also after the timeout.
     */
    CompletableFuture<Response> callControllerAsync(ControllerRequest request, Duration timeout);

    /**
     * For backups: yields the last version of every arc that overlaps {@code interval}. With {@code isRetained}, the
     * versions are of one moment, and nodes retain a snapshot of each for {@link CapturedArc#createRead}.
     */
    List<CapturedArc> captureInterval(Interval interval, boolean isRetained);

    /** For restores: makes every later version in {@code interval} exceed {@code minVersion}, and yields its arcs. */
    List<CapturedArc> advanceVersions(Interval interval, long minVersion);

    /** Closes the connections. Incomplete calls fail with UNAVAILABLE or OUTCOME_UNKNOWN. */
    @Override
    void close();

    default CompletableFuture<Optional<Document>> getAsync(String coordinate) {
        return readAsync(coordinate, List.of(Subring.ofDocument("")))
                .thenApply(page -> page.subrings().get(0).documents().stream().findFirst());
    }

    /** Reads the document at {@code coordinate} and up to {@code limit} descendants, or continues from {@code cursor}. */
    default CompletableFuture<Page> readSubtreeAsync(String coordinate, int limit, @Nullable String cursor) {
        return readAsync(
                coordinate, List.of(Subring.ofSubtree("").withLimit(limit).withCursor(cursor)));
    }

    /** Applies one operation, such as {@code Operation.put(coordinate, json).ifAbsent()}. */
    default CompletableFuture<Long> writeAsync(Operation operation) {
        return batchAsync(List.of(operation));
    }

    default CompletableFuture<Long> putAsync(String coordinate, byte[] json) {
        return writeAsync(Operation.put(coordinate, json));
    }

    default CompletableFuture<Long> patchAsync(String coordinate, byte[] mergePatch) {
        return writeAsync(Operation.patch(coordinate, mergePatch));
    }

    default CompletableFuture<Long> deleteAsync(String coordinate) {
        return writeAsync(Operation.delete(coordinate));
    }

    default CompletableFuture<Long> deleteSubtreeAsync(String coordinate) {
        return writeAsync(Operation.deleteSubtree(coordinate));
    }

    default Optional<Document> get(String coordinate) {
        return Futures.await(() -> getAsync(coordinate));
    }

    default Page read(String coordinate, List<Subring> subrings) {
        return Futures.await(() -> readAsync(coordinate, subrings));
    }

    default List<Optional<Document>> getMany(List<String> coordinates) {
        return Futures.await(() -> getManyAsync(coordinates));
    }

    /** Counts what {@code subring} selects, whatever its limit. Beyond the work limit of one read, it adds up several snapshots. */
    default long count(String coordinate, Subring subring) {
        Subring counter = subring.toCount();
        long count = 0;
        do {
            SubringResult result = read(coordinate, List.of(counter)).subrings().get(0);
            count += Objects.requireNonNull(result.count());
            counter = counter.withCursor(result.cursor());
        } while (counter.cursor() != null);
        return count;
    }

    default ScanPage scanPage(ScanQuery query) {
        return Futures.await(() -> scanPageAsync(query));
    }

    /** Returns the documents of all pages of {@code query}. An iteration blocks for one page at a time. */
    default Iterable<Document> scan(ScanQuery query) {
        return () -> new PageIterator(query.cursor(), cursor -> scanPage(query.withCursor(cursor)));
    }

    default QueryPage queryPage(IndexQuery query) {
        return Futures.await(() -> queryPageAsync(query));
    }

    /** Returns the documents of all pages of {@code query}. An iteration blocks for one page at a time. */
    default Iterable<Document> query(IndexQuery query) {
        return () -> new PageIterator(query.cursor(), cursor -> {
            QueryPage page = queryPage(query.withCursor(cursor));
            return new ScanPage(page.documents(), page.cursor());
        });
    }

    /** Counts what {@code query} selects, whatever its limit. Beyond the work limit of one page, it adds up several. */
    default long count(IndexQuery query) {
        IndexQuery counter = query.toCount();
        long count = 0;
        do {
            QueryPage page = queryPage(counter);
            count += Objects.requireNonNull(page.count());
            counter = counter.withCursor(page.cursor());
        } while (counter.cursor() != null);
        return count;
    }

    /** Starts the build of an index, unless one with this definition exists. It needs the role admin. */
    default CompletableFuture<IndexStatus> createIndexAsync(IndexDefinition definition) {
        return IndexCalls.createIndex(this, definition);
    }

    /** Fails with NOT_FOUND if no index has {@code name}. It needs a token without prefixes. */
    default CompletableFuture<IndexStatus> getIndexAsync(String name) {
        return IndexCalls.getIndex(this, name);
    }

    default CompletableFuture<List<IndexStatus>> listIndexesAsync() {
        return IndexCalls.listIndexes(this).thenApply(ControllerResponse.IndexList::indexes);
    }

    /** Yields the first epoch without the index, or fails with NOT_FOUND. It needs the role admin. */
    default CompletableFuture<Long> deleteIndexAsync(String name) {
        return IndexCalls.deleteIndex(this, name);
    }

    default IndexStatus createIndex(IndexDefinition definition) {
        return Futures.awaitChange(() -> createIndexAsync(definition));
    }

    default IndexStatus getIndex(String name) {
        return Futures.await(() -> getIndexAsync(name));
    }

    default List<IndexStatus> listIndexes() {
        return Futures.await(this::listIndexesAsync);
    }

    default long deleteIndex(String name) {
        return Futures.awaitChange(() -> deleteIndexAsync(name));
    }

    default Page readSubtree(String coordinate, int limit, @Nullable String cursor) {
        return Futures.await(() -> readSubtreeAsync(coordinate, limit, cursor));
    }

    default long batch(List<Operation> operations) {
        return Futures.awaitChange(() -> batchAsync(operations));
    }

    default WriteResult executeBatch(List<Operation> operations) {
        return Futures.awaitChange(() -> executeBatchAsync(operations));
    }

    default WriteResult executeTransaction(List<Operation> operations) {
        return Futures.awaitChange(() -> executeTransactionAsync(operations));
    }

    default long write(Operation operation) {
        return Futures.awaitChange(() -> writeAsync(operation));
    }

    default long put(String coordinate, byte[] json) {
        return write(Operation.put(coordinate, json));
    }

    default long patch(String coordinate, byte[] mergePatch) {
        return write(Operation.patch(coordinate, mergePatch));
    }

    default long delete(String coordinate) {
        return write(Operation.delete(coordinate));
    }

    default long deleteSubtree(String coordinate) {
        return write(Operation.deleteSubtree(coordinate));
    }

    /** Passes every document of an export to {@code consumer} on the calling thread; see {@link #exportPageAsync}. */
    default void export(@Nullable String coordinate, Consumer<Document> consumer) {
        ExportPage page = Futures.await(() -> exportPageAsync(coordinate, null));
        while (page.cursor() != null) {
            CompletableFuture<ExportPage> next = exportPageAsync(coordinate, page.cursor());
            page.documents().forEach(consumer);
            page = Futures.await(() -> next);
        }
        page.documents().forEach(consumer);
    }

    default FeedPage readFeed(ChangeRequest.ReadFeed request) {
        return Futures.await(() -> readFeedAsync(request));
    }

    /** Returns the changes of {@code shard} after {@code cursor}, or from the oldest retained one for null. It makes no call yet. */
    default FeedReader followFeed(String name, int shard, @Nullable String cursor) {
        return new FeedReader(this, name, shard, cursor);
    }

    default Location locate(String coordinate) {
        return Futures.await(() -> locateAsync(coordinate));
    }

    default ClusterStatus getStatus() {
        return Futures.await(this::getStatusAsync);
    }

    default Topology fetchTopology() {
        return Futures.await(this::fetchTopologyAsync);
    }

    default Response callNode(String node, Request request, Duration timeout) {
        return Futures.awaitChange(() -> callNodeAsync(node, request, timeout));
    }

    default Response callController(ControllerRequest request, Duration timeout) {
        return Futures.awaitChange(() -> callControllerAsync(request, timeout));
    }
}
