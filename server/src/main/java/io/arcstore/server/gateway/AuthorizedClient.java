package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.Location;
import io.arcstore.model.AccessToken;
import io.arcstore.model.Coordinate;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.Interval;
import io.arcstore.model.Role;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.FeedPage;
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
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client of the gateway, limited to what one token permits. A method throws FORBIDDEN before it sends anything.
 *
 * @param tokenCheck fails with UNAUTHENTICATED if {@code token} has since been revoked or has expired
 */
record AuthorizedClient(ArcstoreClient delegate, AccessToken token, Supplier<CompletableFuture<?>> tokenCheck)
        implements ArcstoreClient {
    @Override
    public CompletableFuture<Page> readAsync(String coordinate, List<Subring> subrings) {
        token.requireRole(Role.READ);
        if (!token.prefixes().isEmpty()) {
            Coordinate parent = Coordinate.parse(coordinate);
            (subrings.isEmpty() ? List.of(Subring.ofSubtree("")) : subrings)
                    .forEach(subring -> token.requireSubtree(parent.resolve(subring.path())));
        }
        return delegate.readAsync(coordinate, subrings);
    }

    @Override
    public CompletableFuture<List<Optional<Document>>> getManyAsync(List<String> coordinates) {
        token.requireRole(Role.READ);
        if (!token.prefixes().isEmpty()) {
            coordinates.forEach(coordinate -> token.requireSubtree(Coordinate.parse(coordinate)));
        }
        return delegate.getManyAsync(coordinates);
    }

    @Override
    public CompletableFuture<ScanPage> scanPageAsync(ScanQuery query) {
        token.requireRole(Role.READ);
        token.requirePattern(CoordinatePattern.parse(query.getPattern()));
        return delegate.scanPageAsync(query);
    }

    @Override
    public CompletableFuture<QueryPage> queryPageAsync(IndexQuery query) {
        token.requireRole(Role.READ);
        return delegate.queryPageAsync(query.restrictTo(token));
    }

    @Override
    public CompletableFuture<Long> deleteIndexAsync(String name) {
        token.requireClusterWide(Role.ADMIN);
        return delegate.deleteIndexAsync(name);
    }

    @Override
    public CompletableFuture<Long> batchAsync(List<Operation> operations) {
        checkOperations(operations);
        return delegate.batchAsync(operations);
    }

    @Override
    public CompletableFuture<WriteResult> executeBatchAsync(List<Operation> operations) {
        checkOperations(operations);
        return delegate.executeBatchAsync(operations);
    }

    @Override
    public CompletableFuture<WriteResult> executeTransactionAsync(List<Operation> operations) {
        checkOperations(operations);
        return delegate.executeTransactionAsync(operations);
    }

    @Override
    public CompletableFuture<ExportPage> exportPageAsync(@Nullable String coordinate, @Nullable String cursor) {
        token.requireClusterWide(Role.READ);
        return delegate.exportPageAsync(coordinate, cursor);
    }

    @Override
    public CompletableFuture<FeedPage> readFeedAsync(ChangeRequest.ReadFeed request) {
        // The read waits for changes, which can be written after the token has ended.
        return delegate.readFeedAsync(request.restrictTo(token))
                .thenCompose(page -> tokenCheck.get().thenApply(_ -> page));
    }

    @Override
    public CompletableFuture<Location> locateAsync(String coordinate) {
        token.requireRole(Role.READ);
        token.requireSubtree(Coordinate.parse(coordinate));
        return delegate.locateAsync(coordinate);
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatusAsync() {
        token.requireClusterWide(Role.READ);
        return delegate.getStatusAsync();
    }

    @Override
    public CompletableFuture<Topology> fetchTopologyAsync() {
        token.requireClusterWide(Role.READ);
        return delegate.fetchTopologyAsync();
    }

    @Override
    public @Nullable Topology findTopology() {
        token.requireClusterWide(Role.READ);
        return delegate.findTopology();
    }

    @Override
    public CompletableFuture<AccessToken> resolveTokenAsync(String otherToken, long minEpoch) {
        return delegate.resolveTokenAsync(otherToken, minEpoch);
    }

    @Override
    public CompletableFuture<Response> callNodeAsync(String node, Request request, Duration timeout) {
        token.requireClusterWide(Role.ADMIN);
        return delegate.callNodeAsync(node, request, timeout);
    }

    @Override
    public CompletableFuture<Response> callControllerAsync(ControllerRequest request, Duration timeout) {
        token.requireClusterWide(request instanceof ControllerRequest.ListIndexes ? Role.READ : Role.ADMIN);
        return delegate.callControllerAsync(request, timeout);
    }

    @Override
    public List<CapturedArc> captureInterval(Interval interval, boolean isRetained) {
        token.requireClusterWide(Role.ADMIN);
        return delegate.captureInterval(interval, isRetained);
    }

    @Override
    public List<CapturedArc> advanceVersions(Interval interval, long minVersion) {
        token.requireClusterWide(Role.ADMIN);
        return delegate.advanceVersions(interval, minVersion);
    }

    /** Leaves the shared client open. */
    @Override
    public void close() {}

    private void checkOperations(List<Operation> operations) {
        boolean isRead = io.arcstore.protocol.write.Operation.isReadRequest(
                operations.stream().map(Operation::action).toList(),
                operations.stream().anyMatch(operation -> operation.idempotencyKey() != null));
        token.requireRole(isRead ? Role.READ : Role.WRITE);
        operations.forEach(operation -> token.requireSubtree(Coordinate.parse(operation.coordinate())));
    }
}
