package io.arcstore.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.bench.driver.Change;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the benchmark through a client whose replies are short and whose single deletes fail although applied. */
class ArcstoreDriverTest {
    private static final int MAX_REPLY_DOCUMENT_COUNT = 37;

    private final MemoryDriver store = new MemoryDriver();

    @ParameterizedTest
    @CsvSource({"OUTCOME_UNKNOWN, false", "DRAINING, true"})
    void failedWriteMayBeVisibleOnlyIfItsOutcomeIsUnknown(ErrorCode code, boolean isWrong) throws Exception {
        var progress = new StringWriter();
        var settings = BenchSettings.parse("--rate 9000 --duration 1 --warmup 0 --shoppers 400".split(" "));

        Report report = Benchmark.run(createClient(code), settings, new PrintWriter(progress));

        assertThat(report.wrongAnswerCount() > 0).as("%s", progress).isEqualTo(isWrong);
        assertThat(report.measurement().errorCount())
                .isPositive()
                .isEqualTo(report.measurement().operations().get("cart_delete").count());
        assertThat(report.measurement().locality().nodesPerRead()).isEqualTo(2);
        assertThat(report.measurement().usage().pagesPerServerCpuSecond()).isNull();
    }

    @SuppressWarnings("unchecked")
    private ArcstoreClient createClient(ErrorCode deleteError) {
        InvocationHandler handler = (proxy, method, arguments) -> switch (method.getName()) {
            case "readAsync" -> readSubrings(Coordinate.parse((String) arguments[0]), (List<Subring>) arguments[1]);
            case "batchAsync" -> applyBatch((List<Operation>) arguments[0]);
            case "deleteAsync" ->
                applyBatch(List.of(Operation.delete((String) arguments[0])))
                        .thenCompose(_ -> failedFuture(new ArcstoreException(deleteError, "planted")));
            case "getStatusAsync" -> failedFuture(new ArcstoreException(ErrorCode.UNAVAILABLE, "planted"));
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
        return (ArcstoreClient)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, handler);
    }

    private static Root parseRoot(Coordinate coordinate) {
        List<String> segments = coordinate.segments();
        assertThat(segments.getFirst()).isIn("bench_1_users", "bench_1_sellers");
        return new Root(segments.getFirst().endsWith("sellers"), Integer.parseInt(segments.get(1)));
    }

    private CompletableFuture<Long> applyBatch(List<Operation> operations) {
        for (Operation operation : operations) {
            var coordinate = Coordinate.parse(operation.coordinate());
            Change.Kind kind = Change.Kind.valueOf(operation.kind().name());
            long key = Keys.parseKey(coordinate.segments().getLast());
            store.applyChange(parseRoot(coordinate), new Change(kind, key, operation.json()));
        }
        return completedFuture(1L);
    }

    private CompletableFuture<Page> readSubrings(Coordinate root, List<Subring> subrings) {
        List<SubringResult> results =
                subrings.stream().map(subring -> readSubring(root, subring)).toList();
        return completedFuture(new Page(1, List.of("n1", "n2"), results));
    }

    private SubringResult readSubring(Coordinate root, Subring subring) {
        long lowestKey = Keys.parseKey(subring.path());
        long highestKey = lowestKey;
        if (subring.path().equals("orders")) {
            String before = Objects.requireNonNullElse(subring.before(), Long.toString(Keys.MAX_ORDER + 1));
            lowestKey = 1;
            highestKey = Long.parseLong(Objects.requireNonNullElse(subring.cursor(), before)) - 1;
        }
        int limit = Math.min(subring.limit(), MAX_REPLY_DOCUMENT_COUNT);
        var stored =
                store.scanRange(parseRoot(root), lowestKey, highestKey, limit).join();
        List<Document> documents = stored.stream()
                .map(document -> new Document(new StoredDocument(
                        PositionCodec.encode(root.resolve(Keys.toPath(document.key())), RootDepths.DEFAULT),
                        1,
                        document.json())))
                .toList();
        String cursor = stored.size() == limit ? Long.toString(stored.getLast().key()) : null;
        return new SubringResult(subring.path(), documents, cursor);
    }
}
