package io.arcstore.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.Logins;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes under a unique index that is ready. All threads contend for a few values in shared documents, of which no snapshot may have one twice.
 * One document instead gets ever new values, each of which must be found and refused elsewhere once it is acknowledged.
 */
final class UniqueLoad {
    static final String INDEX = "logins";

    private static final int SHARED_DOCUMENT_COUNT = 12;
    private static final int SHARED_VALUE_COUNT = 8;
    private static final Duration CALL_INTERVAL = Duration.ofMillis(20);

    private final ArcstoreClient client;
    private final Workload workload;
    private final Findings findings;
    private final BooleanSupplier isRunning;
    private final List<String> sharedCoordinates = IntStream.range(0, SHARED_DOCUMENT_COUNT)
            .mapToObj(id -> formatCoordinate("shared" + id))
            .toList();

    /** The value of a successful call, or else the code of its failure. */
    private record Result<T>(@Nullable T value, @Nullable ErrorCode code) {}

    UniqueLoad(ArcstoreClient client, Workload workload, Findings findings, BooleanSupplier isRunning) {
        this.client = client;
        this.workload = workload;
        this.findings = findings;
        this.isRunning = isRunning;
    }

    static IndexDefinition createDefinition(String indexName) {
        return new IndexDefinition(
                indexName,
                "logins/*/login",
                IndexDefinition.Scope.GLOBAL,
                /* isUnique= */ true,
                List.of("/" + Logins.MEMBER));
    }

    /** Returns once the load has been stopped. */
    void sendCalls() {
        List<CompletableFuture<Void>> contenders = IntStream.range(0, 3)
                .mapToObj(seed -> workload.startThread(() -> contendForValues(new SplittableRandom(seed))))
                .toList();
        for (int value = SHARED_VALUE_COUNT; isRunning.getAsBoolean(); value++) {
            checkNewValue(value);
        }
        contenders.forEach(CompletableFuture::join);
    }

    /** No call is in flight. */
    void checkSharedValues(String indexName) {
        Map<String, Integer> values = Waits.retryUntilSuccess("a transaction of gets", this::getSharedValues);
        for (int value = 0; value < SHARED_VALUE_COUNT; value++) {
            int expectedValue = value;
            checkHolders(
                    value,
                    Waits.retryUntilSuccess("a look-up", () -> findHolders(indexName, expectedValue)),
                    values.entrySet().stream()
                            .filter(entry -> entry.getValue() == expectedValue)
                            .map(Map.Entry::getKey)
                            .toList());
        }
    }

    private void contendForValues(RandomGenerator random) {
        while (isRunning.getAsBoolean()) {
            if (random.nextInt(4) == 0) {
                checkSnapshot(tryCall(this::getSharedValues).value());
            } else {
                List<Operation> operations =
                        random.ints(random.nextInt(1, 4), 0, SHARED_DOCUMENT_COUNT).boxed().toList().stream()
                                .map(sharedCoordinates::get)
                                .map(coordinate -> random.nextInt(3) == 0
                                        ? Operation.delete(coordinate)
                                        : createPut(coordinate, random.nextInt(SHARED_VALUE_COUNT)))
                                .toList();
                ErrorCode code =
                        tryCall(() -> client.executeTransaction(operations)).code();
                findings.incrementCount("unique writes " + Objects.toString(code, "applied"));
            }
        }
    }

    private void checkNewValue(int value) {
        String owner = formatCoordinate("owner");
        // The key keeps a delayed attempt from restoring an earlier value.
        List<Operation> put = List.of(
                createPut(owner, value).withIdempotencyKey(UUID.randomUUID().toString()));
        for (Result<?> result = tryCall(() -> client.batch(put));
                result.code() != null;
                result = tryCall(() -> client.batch(put))) {
            if (result.code() == ErrorCode.UNIQUE_VIOLATION) {
                findings.addViolation(Promise.UNIQUENESS, "the new value " + value + " was refused as a duplicate");
                return;
            } else if (!isRunning.getAsBoolean()) {
                return;
            }
        }
        List<String> holders = tryCall(() -> findHolders(INDEX, value)).value();
        if (holders != null) {
            checkHolders(value, holders, List.of(owner));
        }
        ErrorCode code = tryCall(() -> client.batch(List.of(createPut(formatCoordinate("rival"), value))))
                .code();
        findings.checkPromise(Promise.UNIQUENESS, code != null, () -> "a second document has got the value " + value);
    }

    private void checkSnapshot(@Nullable Map<String, Integer> values) {
        if (values != null) {
            findings.checkPromise(
                    Promise.UNIQUENESS,
                    new HashSet<>(values.values()).size() == values.size(),
                    () -> "two documents share a unique value: " + values);
        }
    }

    private void checkHolders(int value, List<String> actual, List<String> expected) {
        findings.checkPromise(
                Promise.UNIQUENESS,
                actual.equals(expected),
                () -> "the look-up of " + value + " found " + actual + "; expected " + expected);
    }

    private List<String> findHolders(String indexName, int value) {
        return client.queryPage(IndexQuery.ofGlobal(indexName, value)).documents().stream()
                .map(Document::getPath)
                .toList();
    }

    private Map<String, Integer> getSharedValues() {
        WriteResult result = client.executeTransaction(
                sharedCoordinates.stream().map(Operation::get).toList());
        Map<String, Integer> values = new TreeMap<>();
        for (int index = 0; index < sharedCoordinates.size(); index++) {
            String coordinate = sharedCoordinates.get(index);
            result.findDocument(index).ifPresent(document -> values.put(coordinate, Logins.getValue(document.json())));
        }
        return values;
    }

    private <T> Result<T> tryCall(Supplier<T> call) {
        Waits.sleep(CALL_INTERVAL);
        try {
            AtomicReference<T> value = new AtomicReference<>();
            workload.runBesideLoad(() -> value.set(call.get()));
            return new Result<>(value.get(), null);
        } catch (ArcstoreException failure) {
            return new Result<>(null, failure.getCode());
        }
    }

    private static Operation createPut(String coordinate, int value) {
        return Operation.put(coordinate, Logins.formatLogin(value, 0).getBytes(UTF_8));
    }

    private static String formatCoordinate(String name) {
        return "logins/" + name + "/login";
    }
}
