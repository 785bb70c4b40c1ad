package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.IndexCatalog;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.protocol.LookupResult;
import io.arcstore.protocol.Request;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One page of an {@link IndexQuery}. The known topology can lack the index, or have a deleted one of its name, so this fetches newer ones. */
final class IndexReader {
    /** A node can be some milliseconds behind the controller that has reported the index as ready. */
    private static final int MAX_FETCH_COUNT = 4;

    private static final long FETCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final RouterContext context;
    private final PlanReader reader;
    private final PartialResultBudget budget;
    private final IndexQuery query;
    private final Consumer<QueryPage> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private long deadlineNanos;
    private int fetchCount;

    /** Runs the scans of a plan. */
    interface PlanReader {
        void readPlan(
                ReadPlan plan,
                long timeoutNanos,
                ReadPlan.ResultConsumer onSuccess,
                Consumer<ArcstoreException> onFailure);
    }

    IndexReader(
            RouterContext context,
            PlanReader reader,
            PartialResultBudget budget,
            IndexQuery query,
            Consumer<QueryPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        IndexDefinition.checkName(query.index());
        this.context = context;
        this.reader = reader;
        this.budget = budget;
        this.query = query;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    void start(long timeoutNanos) {
        deadlineNanos = context.dispatcher().getNanos() + timeoutNanos;
        startAttempt();
    }

    private void startAttempt() {
        Topology topology = context.table().getTopology();
        RootDepths rootDepths = topology.getSettings().rootDepths();
        IndexCatalog catalog = topology.getCluster().getIndexCatalog();
        Index index = catalog.findIndex(query.index());
        if (index == null || !isVisible(index, rootDepths)) {
            retryWithNewTopology(ErrorCode.NOT_FOUND, "does not exist, or lies outside the prefixes of the token");
            return;
        }
        Runnable read;
        try {
            read = switch (index.definition().scope()) {
                case ROOT -> compileScan(index, rootDepths);
                case GLOBAL -> compileLookup(index, rootDepths, catalog.isLimitedByPrefixes());
            };
        } catch (ArcstoreException invalid) {
            retryOrFail(invalid, 1);
            return;
        }
        switch (index.getState()) {
            case BUILDING -> retryWithNewTopology(ErrorCode.UNAVAILABLE, "is still being built");
            case FAILED -> retryWithNewTopology(ErrorCode.INVALID_REQUEST, "has failed; see 'arcstore index list'");
            case READY -> read.run();
        }
    }

    private Runnable compileScan(Index index, RootDepths rootDepths) {
        QueryPlan plan = new QueryPlan(query, index, rootDepths);
        return () -> reader.readPlan(
                plan.createReadPlan(),
                getRemainingNanos(),
                (epoch, nodes, results) -> onSuccess.accept(plan.createPage(results, nodes)),
                this::onReadFailed);
    }

    /** A token with prefixes may not read the arcs of the entries, so a node runs its look-up. */
    private Runnable compileLookup(Index index, RootDepths rootDepths, boolean isDelegated) {
        GlobalLookup lookup = new GlobalLookup(
                new GlobalLookup.Services(
                        context, reader, budget, this::getRemainingNanos, onSuccess, this::onReadFailed),
                query,
                index,
                rootDepths);
        return isDelegated
                ? () -> delegateLookup(GlobalEntry.getOwner(index.id(), QueryPlan.encodeEquals(query)))
                : lookup::startRound;
    }

    private void delegateLookup(Position owner) {
        Request request = new Request.LookUp(
                query.index(),
                query.equalsJson(),
                query.limit(),
                query.selection(),
                query.cursor(),
                query.token().prefixes());
        Consumer<ArcReply> callback = reply -> {
            if (reply.response() instanceof LookupResult result) {
                List<Document> documents =
                        result.documents().stream().map(Document::new).toList();
                onSuccess.accept(new QueryPage(
                        documents,
                        result.cursor(),
                        result.count(),
                        Router.mergeNodes(result.nodes(), reply.contactedNodes())));
            } else {
                onReadFailed(Router.createFailure(reply.response()));
            }
        };
        context.dispatcher()
                .start(new IdempotentCall(
                        context,
                        ArcTarget.ANY_OWNER,
                        () -> context.table().getContaining(owner),
                        arc -> request,
                        getRemainingNanos(),
                        callback));
    }

    /** A node hides the same indexes from a client with such a token. */
    private boolean isVisible(Index index, RootDepths rootDepths) {
        List<Coordinate> prefixes = query.token().prefixes();
        return prefixes.isEmpty()
                || prefixes.stream()
                        .map(prefix -> PositionCodec.encode(prefix, rootDepths))
                        .anyMatch(CoordinatePattern.parse(index.definition().pattern())::matchesInSubtree);
    }

    private void onReadFailed(ArcstoreException failure) {
        retryOrFail(failure, failure.getCode() == ErrorCode.NOT_FOUND ? MAX_FETCH_COUNT : 0);
    }

    private void retryWithNewTopology(ErrorCode code, String reason) {
        retryOrFail(new ArcstoreException(code, "the index '" + query.index() + "' " + reason), MAX_FETCH_COUNT);
    }

    private void retryOrFail(ArcstoreException failure, int maxFetchCount) {
        long delayNanos = fetchCount * FETCH_DELAY_NANOS;
        if (fetchCount++ >= maxFetchCount || getRemainingNanos() <= delayNanos) {
            onFailure.accept(failure);
            return;
        }
        Runnable fetch =
                () -> context.monitor().fetchTopology(getRemainingNanos(), ignored -> startAttempt(), onFailure);
        context.dispatcher().start(new DelayCall(context.dispatcher(), delayNanos, fetch));
    }

    private long getRemainingNanos() {
        return Math.max(0, deadlineNanos - context.dispatcher().getNanos());
    }
}
