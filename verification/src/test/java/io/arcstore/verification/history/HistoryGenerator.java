package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates a linearizable history of concurrent clients on one root by running them against a reference store. */
final class HistoryGenerator {
    /** {@code valueCount} bounds the distinct values; an unknown write takes effect with probability one half. */
    record Workload(int operationCount, int clientCount, int orderCount, int unknownPercent, int valueCount) {}

    private record Event(long time, long sequenceNumber, Runnable action) {}

    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    private final SplittableRandom random;
    private final Workload workload;
    private final String root;
    private final ReferenceStore store = new ReferenceStore();
    private final Map<String, Long> seenVersions = new HashMap<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::sequenceNumber));
    private long now;
    private final HistoryRecorder recorder = new HistoryRecorder(() -> now);
    private long eventCount;
    private long lastVersion;
    private int invokedCount;

    private HistoryGenerator(long seed, Workload workload) {
        this.random = new SplittableRandom(seed);
        this.workload = workload;
        this.root = "users/" + seed;
    }

    static List<Operation> generateHistory(long seed, Workload workload) {
        HistoryGenerator generator = new HistoryGenerator(seed, workload);
        for (int client = 0; client < workload.clientCount; client++) {
            generator.invokeNext("c" + client);
        }
        for (Event event = generator.events.poll(); event != null; event = generator.events.poll()) {
            generator.now = event.time;
            event.action.run();
        }
        return generator.recorder.getOperations();
    }

    /** Changes the response of one operation. The result may or may not be linearizable. */
    static List<Operation> corruptHistory(long seed, List<Operation> history) {
        SplittableRandom random = new SplittableRandom(~seed);
        List<Operation> corrupted = new ArrayList<>(history);
        int index = random.nextInt(history.size());
        corrupted.set(
                index,
                switch (history.get(index)) {
                    case Operation.Write write ->
                        new Operation.Write(
                                write.client(),
                                write.invokedAt(),
                                write.completedAt(),
                                write.mutations(),
                                OUTCOMES.get(random.nextInt(OUTCOMES.size())),
                                Math.max(1, write.version() + random.nextInt(-1, 2)));
                    case Operation.FilteredRead read -> read;
                    case Operation.Read read -> {
                        // The same result at another time: too old or too new.
                        Operation other =
                                history.get(Math.clamp(index + random.nextInt(-20, 21), 0, history.size() - 1));
                        yield new Operation.Read(
                                read.client(), other.invokedAt(), other.completedAt(), read.subrings(), read.results());
                    }
                });
        return corrupted;
    }

    /** One delay in 50 is up to 100 times longer, like that of a paused node. */
    private void scheduleAction(Runnable action) {
        events.add(new Event(now + random.nextInt(random.nextInt(50) == 0 ? 2000 : 20), eventCount++, action));
    }

    private void scheduleResponse(String client, Runnable recordResult) {
        scheduleAction(() -> {
            recordResult.run();
            scheduleAction(() -> invokeNext(client));
        });
    }

    private void invokeNext(String client) {
        if (invokedCount++ >= workload.operationCount) {
            return;
        }
        if (random.nextBoolean()) {
            invokeRead(client);
        } else {
            invokeWrite(client);
        }
    }

    private void invokeRead(String client) {
        List<SubringQuery> subrings = random.nextBoolean()
                ? List.of(SubringQuery.ofDocument(chooseCoordinate()))
                : List.of(
                        SubringQuery.ofDocument(root + "/profile"),
                        SubringQuery.ofDescendants(
                                        root + "/orders",
                                        1 + random.nextInt(2),
                                        1 + random.nextInt(10),
                                        random.nextBoolean())
                                .withBounds(chooseBound(), chooseBound()));
        HistoryRecorder.PendingRead read = recorder.invokeRead(client, subrings);
        scheduleAction(() -> {
            List<List<ObservedDocument>> results = store.readSubrings(subrings);
            scheduleResponse(client, () -> {
                results.forEach(result -> result.forEach(seen -> seenVersions.put(seen.coordinate(), seen.version())));
                read.recordResults(results);
            });
        });
    }

    private void invokeWrite(String client) {
        List<Mutation> mutations = Stream.generate(this::createMutation)
                .limit(random.nextInt(4) == 0 ? 2 + random.nextInt(2) : 1)
                .toList();
        HistoryRecorder.PendingWrite write = recorder.invokeWrite(client, mutations);
        if (random.nextInt(100) < workload.unknownPercent) {
            scheduleResponse(client, write::recordUnknown);
            if (random.nextBoolean()) {
                scheduleAction(() -> store.applyBatch(mutations, ++lastVersion));
            }
        } else if (random.nextInt(20) == 0) {
            scheduleResponse(client, write::recordRefused);
        } else {
            scheduleAction(() -> {
                long version = ++lastVersion;
                Outcome outcome = store.applyBatch(mutations, version).stream()
                        .findFirst()
                        .orElse(Outcome.APPLIED);
                scheduleResponse(client, () -> write.recordOutcome(outcome, version));
            });
        }
    }

    private Mutation createMutation() {
        String coordinate = chooseCoordinate();
        String value = "{\"f" + random.nextInt(2) + "\":" + random.nextInt(workload.valueCount) + "}";
        int choice = random.nextInt(100);
        Mutation mutation;
        if (choice < 55) {
            mutation = Mutation.put(coordinate, value);
        } else if (choice < 75) {
            mutation = Mutation.patch(coordinate, value);
        } else if (choice < 90) {
            mutation = Mutation.delete(coordinate);
        } else if (choice < 95) {
            mutation = Mutation.deleteRecursive(random.nextBoolean() ? root + "/orders" : coordinate);
        } else {
            mutation = Mutation.check(coordinate);
        }
        return switch (random.nextInt(8)) {
            case 0 -> mutation.withIfAbsent();
            case 1 -> mutation.withIfVersion(seenVersions.getOrDefault(coordinate, 1L));
            default -> mutation;
        };
    }

    private String chooseCoordinate() {
        return random.nextInt(5) == 0
                ? root + "/profile"
                : root + "/orders/" + chooseOrderId() + (random.nextInt(8) == 0 ? "/note" : "");
    }

    private String chooseOrderId() {
        return String.valueOf(8 + random.nextInt(workload.orderCount));
    }

    private String chooseBound() {
        return random.nextInt(5) == 0 ? chooseOrderId() : null;
    }
}
