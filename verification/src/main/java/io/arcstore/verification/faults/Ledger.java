package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Roots whose sums show a partial or repeated transaction without a history, so that backups can be checked too.
 *
 * <p>A transfer moves an amount between the stock and an order of one root, and the opposite amount in another root. So the amounts of each
 * root sum to zero, and so do those of all stocks. Each transfer is repeated with its idempotency key until it succeeds, so the final
 * amounts are known.
 */
final class Ledger {
    static final String COLLECTION = "ledgers";

    private static final int ROOT_COUNT = 4;
    private static final int SPLIT_ROOT_COUNT = 2;
    private static final int ORDER_COUNT = 40;
    private static final String STOCK_PATH = "/stock";
    private static final Duration CALL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** An idempotency key lasts for 10 minutes. */
    private static final Duration MAX_RETRY_DURATION = Duration.ofMinutes(9);

    private final List<String> roots;
    private final List<String> coordinates;
    private final long seed;
    private final Lock callLock;
    private final Findings findings;
    private final Map<String, Long> expectedAmounts = new ConcurrentHashMap<>();

    /** {@code callLock} is held during each call, so that none falls into a locality measurement. */
    Ledger(long seed, Lock callLock, Findings findings) {
        this.roots = IntStream.range(0, ROOT_COUNT)
                .mapToObj(index -> COLLECTION + "/" + seed + "-" + index)
                .toList();
        this.coordinates = roots.stream()
                .flatMap(root -> Stream.concat(
                        Stream.of(root + STOCK_PATH),
                        IntStream.range(0, ORDER_COUNT).mapToObj(orderId -> root + "/orders/" + orderId)))
                .toList();
        this.seed = seed;
        this.callLock = callLock;
        this.findings = findings;
    }

    static long parseAmount(byte[] json) {
        return JsonMapper.shared().readTree(json).required("amount").asLong();
    }

    List<String> getRoots() {
        return roots;
    }

    boolean hasDocument(String coordinate) {
        return coordinate.startsWith(COLLECTION + "/" + seed + "-");
    }

    /** Returns whether a transfer has been acknowledged. */
    boolean hasTransfers() {
        return !expectedAmounts.isEmpty();
    }

    void startSplits(ArcstoreClient client, BooleanSupplier isRunning) {
        SplittableRandom random = new SplittableRandom(seed);
        roots.subList(0, SPLIT_ROOT_COUNT)
                .forEach(root -> new SplitRequester(client, root, isRunning, findings).startSplits(random.split()));
    }

    /** Sends one call at a time, each through any of {@code clients}. Several threads can run it. */
    void sendCalls(List<ArcstoreClient> clients, RandomGenerator random, BooleanSupplier isRunning) {
        while (isRunning.getAsBoolean()) {
            ArcstoreClient client = clients.get(random.nextInt(clients.size()));
            String root = roots.get(random.nextInt(ROOT_COUNT));
            switch (random.nextInt(16)) {
                case 0 -> tryCall(() -> checkAmounts("a transaction of gets", getAmounts(client), true));
                case 1, 2, 3, 4, 5, 6 -> tryCall(() -> checkAmounts("a page", readAmounts(client, root), false));
                default -> sendTransfer(clients, random);
            }
            Waits.sleep(CALL_INTERVAL);
        }
    }

    /** Checks the sum of each root in {@code amounts} and, if they are of one moment in all roots, that of the stocks. */
    void checkAmounts(String source, Map<String, Long> amounts, boolean isOneMoment) {
        Map<String, Long> sums = new TreeMap<>();
        amounts.forEach((coordinate, amount) -> {
            sums.merge(coordinate.substring(0, coordinate.indexOf('/', COLLECTION.length() + 1)), amount, Long::sum);
            if (isOneMoment && coordinate.endsWith(STOCK_PATH)) {
                sums.merge("all stocks", amount, Long::sum);
            }
        });
        findings.incrementCount("ledger sums checked in " + source);
        findings.checkPromise(
                Promise.ATOMICITY,
                sums.values().stream().allMatch(sum -> sum == 0),
                () -> source + " has a part of a transaction: expected sums of 0, got " + sums + " from "
                        + new TreeMap<>(amounts));
    }

    /** Requires a transaction of gets to succeed, as it must without faults, also during a drain. */
    void checkAllRoots(ArcstoreClient client) {
        checkAmounts("a transaction of gets", waitForAmounts(client), true);
    }

    /** No transfer is in flight. */
    void checkFinalAmounts(ArcstoreClient client) {
        Map<String, Long> amounts = waitForAmounts(client);
        findings.checkPromise(
                Promise.ATOMICITY,
                amounts.equals(expectedAmounts),
                () -> "a transfer was lost or repeated: expected " + new TreeMap<>(expectedAmounts) + ", got "
                        + new TreeMap<>(amounts));
    }

    private Map<String, Long> waitForAmounts(ArcstoreClient client) {
        return Waits.retryUntilSuccess("a transaction of gets on the ledger", () -> getAmounts(client));
    }

    private void sendTransfer(List<ArcstoreClient> clients, RandomGenerator random) {
        int firstIndex = random.nextInt(ROOT_COUNT);
        String source = roots.get(firstIndex);
        String target = roots.get((firstIndex + random.nextInt(1, ROOT_COUNT)) % ROOT_COUNT);
        long amount = random.nextInt(1, 1_000_000);
        Map<String, Long> amounts = Map.of(
                source + STOCK_PATH,
                -amount,
                source + "/orders/" + random.nextInt(ORDER_COUNT),
                amount,
                target + STOCK_PATH,
                amount,
                target + "/orders/" + random.nextInt(ORDER_COUNT),
                -amount);
        List<Operation> operations = new ArrayList<>();
        new TreeMap<>(amounts)
                .forEach((coordinate, change) -> operations.add(
                        Operation.increment(coordinate, "/amount", change).createIfAbsent()));
        Collections.shuffle(operations, random);
        operations.set(
                0, operations.getFirst().withIdempotencyKey(UUID.randomUUID().toString()));
        long startNanos = System.nanoTime();
        while (!tryCall(() -> clients.get(random.nextInt(clients.size())).executeTransaction(operations))) {
            if (System.nanoTime() - startNanos > MAX_RETRY_DURATION.toNanos()) {
                throw new NoProgressException("the transfer " + amounts + " has failed for " + MAX_RETRY_DURATION);
            }
            Waits.sleep(RETRY_INTERVAL);
        }
        if (random.nextInt(8) == 0) {
            tryCall(() -> clients.get(random.nextInt(clients.size())).executeTransaction(operations));
        }
        findings.incrementCount("ledger transfers");
        amounts.forEach((coordinate, change) -> expectedAmounts.merge(coordinate, change, Long::sum));
    }

    /** Returns whether {@code call} has succeeded. */
    private boolean tryCall(Runnable call) {
        callLock.lock();
        try {
            call.run();
            return true;
        } catch (ArcstoreException failure) {
            findings.incrementCount("ledger calls " + failure.getCode());
            if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN
                    && !RecordingClient.REFUSAL_CODES.contains(failure.getCode())) {
                throw failure;
            }
            return false;
        } finally {
            callLock.unlock();
        }
    }

    private Map<String, Long> getAmounts(ArcstoreClient client) {
        WriteResult result = client.executeTransaction(
                coordinates.stream().map(Operation::get).toList());
        Map<String, Long> amounts = new HashMap<>();
        for (int index = 0; index < coordinates.size(); index++) {
            String coordinate = coordinates.get(index);
            result.findDocument(index).ifPresent(document -> amounts.put(coordinate, parseAmount(document.json())));
        }
        return amounts;
    }

    private static Map<String, Long> readAmounts(ArcstoreClient client, String root) {
        Map<String, Long> amounts = new HashMap<>();
        client.read(root, List.of(Subring.ofSubtree("").withLimit(2 * ORDER_COUNT)))
                .subrings()
                .getFirst()
                .documents()
                .forEach(document -> amounts.put(document.getCoordinate().toString(), parseAmount(document.getJson())));
        return amounts;
    }
}
