package io.arcstore.node.index;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.protocol.LookupResult;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.PartialResultBudget;
import java.util.function.Consumer;

/** Runs the look-ups in global indexes of clients whose tokens have prefixes. */
public final class LookupService {
    /** Each holds up to 1 MiB of documents, and its gets in progress. */
    private static final int MAX_RUNNING_COUNT = 32;

    private final PartitionRouter router;
    private final PartialResultBudget budget = new PartialResultBudget(0);
    private int runningCount;

    public LookupService(PartitionRouter router) {
        this.router = router;
    }

    public void onRequest(Request.LookUp request, Consumer<Response> responder) {
        if (runningCount == MAX_RUNNING_COUNT) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.OVERLOADED, "the node runs " + runningCount + " look-ups, which is its limit"));
            return;
        }
        runningCount++;
        Consumer<Response> finish = responder.andThen(_ -> runningCount--);
        IndexQuery query = new IndexQuery(
                request.index(),
                null,
                request.equalsJson(),
                null,
                null,
                false,
                request.limit(),
                request.selection(),
                request.cursor());
        router.queryPage(
                query.restrictTo(new AccessToken("client", "", Role.READ, request.permittedPrefixes(), false)),
                budget,
                page -> finish.accept(new LookupResult(
                        page.documents().stream().map(Document::stored).toList(),
                        page.cursor(),
                        page.count(),
                        page.nodes())),
                failure -> finish.accept(
                        Response.ErrorResponse.of(failure.getCode(), String.valueOf(failure.getMessage()))));
    }
}
