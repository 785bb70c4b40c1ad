package io.arcstore.verification.simulation.cluster;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.CapturedArc;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.ClientOperations;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.limits.Padding;
import io.arcstore.verification.limits.ReplyLimit;
import io.arcstore.verification.simulation.environment.ClientProcess;
import io.arcstore.verification.simulation.environment.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A client whose reads and writes are recorded in the history of its cluster. */
public final class SimulatedClient {
    private final ClientProcess process;
    private final Environment environment;
    private final HistoryRecorder history;
    private long timeoutNanos = 5 * SECOND;
    private IntSupplier paddingBytes = () -> 0;
    private CallInterceptor interceptor = CallInterceptor.NONE;

    SimulatedClient(ClientProcess process, Environment environment, HistoryRecorder history) {
        this.process = process;
        this.environment = environment;
        this.history = history;
    }

    /** Returns the name of the host, for partitions and message filters. */
    public String getId() {
        return process.getId();
    }

    /** Returns the process. Calls made directly on its router are not recorded. */
    public ClientProcess getProcess() {
        return process;
    }

    /** Appends a number of spaces to each document that is put. They are left out of the history. */
    public void setPadding(IntSupplier byteCounts) {
        paddingBytes = byteCounts;
    }

    public void setInterceptor(CallInterceptor newInterceptor) {
        interceptor = newInterceptor;
    }

    public void setTimeout(long nanos) {
        timeoutNanos = nanos;
    }

    public Reply<Long> put(String coordinate, String json) {
        return write(List.of(Mutation.put(coordinate, json)));
    }

    public Reply<Long> delete(String coordinate) {
        return write(List.of(Mutation.delete(coordinate)));
    }

    /** Sends an atomic batch. The result is its version. */
    public Reply<Long> write(List<Mutation> mutations) {
        return write(mutations, null);
    }

    /** {@code idempotencyKey} must be unique, because the history treats each call as a write of its own. */
    public Reply<Long> write(List<Mutation> mutations, @Nullable String idempotencyKey) {
        Reply<Long> reply = new Reply<>(environment.events());
        executeBatch(mutations, idempotencyKey).forwardTo(reply, WriteResult::version);
        return reply;
    }

    /** Like {@link #write}, with the results of the operations. */
    public Reply<WriteResult> executeBatch(List<Mutation> mutations, @Nullable String idempotencyKey) {
        return executeOperations(mutations, createOperations(mutations, idempotencyKey));
    }

    /** Sends a write with an idempotency key again. The history does not record that, since it must have no effect of its own. */
    public Reply<WriteResult> repeatBatch(List<Operation> operations) {
        Reply<WriteResult> reply = createReply("repetition");
        process.getRouter().executeBatch(operations, timeoutNanos, reply::succeed, reply::fail);
        return reply;
    }

    /** Like {@link #repeatBatch}, for a transaction. */
    public Reply<WriteResult> repeatTransaction(List<Operation> operations) {
        Reply<WriteResult> reply = createReply("repetition");
        process.getRouter().executeTransaction(operations, timeoutNanos, reply::succeed, reply::fail);
        return reply;
    }

    public List<Operation> createOperations(List<Mutation> mutations, @Nullable String idempotencyKey) {
        List<Operation> operations =
                new ArrayList<>(mutations.stream().map(this::toOperation).toList());
        if (idempotencyKey != null) {
            // The router refuses a key on any later operation.
            operations.set(0, operations.getFirst().withIdempotencyKey(idempotencyKey));
        }
        return operations;
    }

    /** {@code operations} are the result of {@link #createOperations} for {@code mutations}. */
    public Reply<WriteResult> executeOperations(List<Mutation> mutations, List<Operation> operations) {
        return sendRequest(mutations, operations, /* isTransaction= */ false);
    }

    /** Sends a transaction, whose mutations may lie in several roots. */
    public Reply<WriteResult> executeTransaction(List<Mutation> mutations, @Nullable String idempotencyKey) {
        return sendRequest(mutations, createOperations(mutations, idempotencyKey), /* isTransaction= */ true);
    }

    private Reply<WriteResult> sendRequest(
            List<Mutation> mutations, List<Operation> operations, boolean isTransaction) {
        HistoryRecorder.PendingWrite pending = history.invokeRequest(getId(), mutations, isTransaction);
        Reply<WriteResult> reply = createReply(isTransaction ? "transaction" : "write");
        Consumer<WriteResult> onSuccess = result -> {
            pending.recordOutcome(
                    Outcome.APPLIED,
                    result.version(),
                    ClientOperations.convertResults(result, SimulatedClient::decodeValue),
                    null);
            interceptor.onCommitted(operations, result);
            reply.succeed(result);
        };
        Consumer<ArcstoreException> onFailure = failure -> {
            Integer failedIndex =
                    failure.getOperationIndex().stream().boxed().findFirst().orElse(null);
            pending.recordOutcome(toOutcome(failure.getCode()), 0, null, failedIndex);
            reply.fail(failure);
        };
        if (isTransaction) {
            process.getRouter().executeTransaction(operations, timeoutNanos, onSuccess, onFailure);
        } else {
            process.getRouter().executeBatch(operations, timeoutNanos, onSuccess, onFailure);
        }
        return reply;
    }

    public Reply<Page> get(String coordinate) {
        return read(List.of(SubringQuery.ofDocument(coordinate)));
    }

    /** Reads one document and waits for its JSON text, which is null if the document is absent. */
    public @Nullable String awaitJson(String coordinate) {
        List<ObservedDocument> documents =
                listDocuments(get(coordinate).awaitValue().subrings().getFirst().documents());
        return documents.isEmpty() ? null : documents.getFirst().value();
    }

    /** Reads one snapshot of {@code queries}, whose coordinates are in one root. */
    public Reply<Page> read(List<SubringQuery> queries) {
        return sendRead(
                queries, queries.stream().map(SimulatedClient::toSubring).toList());
    }

    /**
     * Continues {@code query} at the cursor of {@code previous}. The query has depth 1 and its coordinate holds no
     * document, so that the history can express the cursor as a bound.
     */
    public Reply<Page> readNextPage(SubringQuery query, SubringResult previous) {
        String lastSegment =
                previous.documents().getLast().getCoordinate().segments().getLast();
        SubringQuery remainder = query.descending()
                ? query.withBounds(query.after(), lastSegment)
                : query.withBounds(lastSegment, query.before());
        environment.coverage().increment("cursor_reads");
        return sendRead(List.of(remainder), List.of(toSubring(query).withCursor(previous.cursor())));
    }

    /** Exports every document and waits for the last page. The export is not recorded in the history. */
    public List<Document> awaitExport() {
        List<Document> documents = new ArrayList<>();
        String cursor = null;
        do {
            Reply<ExportPage> reply = createReply("export");
            process.getRouter().exportPage(null, cursor, timeoutNanos, reply::succeed, reply::fail);
            ExportPage page = reply.awaitValue();
            documents.addAll(page.documents());
            cursor = page.cursor();
        } while (cursor != null);
        return documents;
    }

    /** It is not recorded in the history. */
    public Reply<FeedPage> readFeed(ChangeRequest.ReadFeed request) {
        Reply<FeedPage> reply = createReply("feed");
        process.getRouter().readFeed(request, timeoutNanos, reply::succeed, reply::fail);
        return reply;
    }

    /** Makes nodes retain one snapshot of {@code interval}, as a backup does. It is not recorded in the history. */
    public Reply<List<CapturedArc>> captureInterval(Interval interval) {
        Reply<List<CapturedArc>> reply = createReply("capture");
        process.getRouter()
                .captureInterval(interval, /* isRetained= */ true, 0, timeoutNanos, reply::succeed, reply::fail);
        return reply;
    }

    /** Converts documents to a form that is compared by value. */
    public static List<ObservedDocument> listDocuments(List<Document> documents) {
        return documents.stream()
                .map(document -> new ObservedDocument(
                        document.getCoordinate().toString(), document.getVersion(), decodeValue(document.getJson())))
                .toList();
    }

    private Reply<Page> sendRead(List<SubringQuery> queries, List<Subring> subrings) {
        HistoryRecorder.PendingRead pending = history.invokeRead(getId(), queries);
        // A result without a cursor claims that no document follows, so it must also answer a higher limit.
        List<HistoryRecorder.PendingRead> completenessClaims = queries.stream()
                .map(query -> history.invokeRead(
                        getId(),
                        List.of(new SubringQuery(
                                query.coordinate(),
                                query.depth(),
                                query.limit() + 1,
                                query.descending(),
                                query.after(),
                                query.before()))))
                .toList();
        Reply<Page> reply = createReply("read");
        Consumer<Page> onPage = page -> {
            List<List<ObservedDocument>> results = page.subrings().stream()
                    .map(result -> listDocuments(result.documents()))
                    .toList();
            pending.recordResults(results, ReplyLimit.findTruncatedSubrings(page));
            for (int index = 0; index < queries.size(); index++) {
                int limit = queries.get(index).limit();
                if (page.subrings().get(index).cursor() == null
                        && limit > 0
                        && results.get(index).size() >= limit) {
                    completenessClaims.get(index).recordResults(List.of(results.get(index)));
                }
            }
            interceptor.onPage(page);
            reply.succeed(page);
        };
        process.getRouter().read(getRoot(queries.getFirst()), subrings, timeoutNanos, onPage, reply::fail);
        return reply;
    }

    <T> Reply<T> createReply(String kind) {
        Reply<T> reply = new Reply<>(environment.events());
        reply.addListener(() -> environment
                .coverage()
                .increment(kind + "_"
                        + Objects.toString(reply.findErrorCode(), "ok").toLowerCase(Locale.ROOT)));
        return reply;
    }

    private static String getRoot(SubringQuery query) {
        return RootDepths.DEFAULT.getRoot(Coordinate.parse(query.coordinate())).toString();
    }

    private static Subring toSubring(SubringQuery query) {
        String path = query.coordinate()
                .substring(
                        Math.min(getRoot(query).length() + 1, query.coordinate().length()));
        return new Subring(path, query.depth(), query.limit(), query.descending(), query.after(), query.before(), null);
    }

    private Operation toOperation(Mutation mutation) {
        String padding = " ".repeat(mutation.kind() == Mutation.Kind.PUT ? paddingBytes.getAsInt() : 0);
        byte[] json = Padding.expandValue(Objects.requireNonNullElse(mutation.value(), "") + padding);
        return interceptor.extendOperation(ClientOperations.convertMutation(mutation, json));
    }

    private static String decodeValue(byte[] json) {
        return Padding.abbreviateDocument(json).stripTrailing();
    }

    private static Outcome toOutcome(ErrorCode code) {
        return switch (code) {
            case CONDITION_FAILED -> Outcome.CONDITION_FAILED;
            case NOT_FOUND -> Outcome.NOT_FOUND;
            case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
            case STALE_EPOCH, NOT_OWNER, STALE_FLOOR, SPANS_ARCS, NO_READ_MEMORY ->
                throw new AssertionError("a write ended with the internal code " + code);
            default -> Outcome.REFUSED;
        };
    }
}
