package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Feature;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random reads and writes of a few small roots, so that calls conflict. Order ids grow, which fills the stripes of a
 * split collection. Every put and patch is unique. Once the cluster has enabled change sets, there are also increments, gets and predicates.
 */
final class DataWorkload {
    private static final int MAX_ORDER_ID = 40;
    private static final String COUNTER_MEMBER = "count";

    /** The amounts of increments rarely repeat, so a sum identifies those that it includes. */
    private static final int MAX_COUNT = 100_000;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final List<String> roots;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final Map<String, Integer> lastOrderIds = new HashMap<>();
    private final Map<String, Long> knownVersions = new HashMap<>();
    private final double writeProbability;
    private final long maxIdleNanos;

    /** All documents together stay below the size at which a reply is truncated. */
    private int remainingPaddingBytes = 11 << 20;

    private @Nullable KeyRepeater keyRepeater;
    /** The coordinates that transactions have named. */
    private final Set<String> transactionCoordinates = new TreeSet<>();

    private double transactionProbability;
    private int valueCount;
    private int activeLoopCount;
    private boolean isStopped;

    DataWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getEnvironment().random().fork();
        this.roots = random.ints(random.nextInt(1, 6), 0, 1000)
                .distinct()
                .mapToObj(id -> "users/" + id)
                .toList();
        this.writeProbability = random.nextDouble(0.25, 0.75);
        this.maxIdleNanos = random.drawLogUniform(200 * MILLISECOND, SECOND);
    }

    List<String> getRoots() {
        return roots;
    }

    int getValueCount() {
        return valueCount;
    }

    List<SimulatedClient> getClients() {
        return clients;
    }

    /** Only a run that loses no committed write may call it. */
    void enableKeyRepetitions() {
        keyRepeater = new KeyRepeater(random.fork(), clients);
    }

    void start(boolean hasShortTimeouts, boolean hasLargeDocuments) {
        isStopped = false;
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            SimulatedClient client = cluster.createClient();
            if (clients.size() == 1) {
                client.getProcess().refusePartitionSteps();
            }
            if (hasShortTimeouts) {
                client.setTimeout(random.drawLogUniform(300 * MILLISECOND, 6 * SECOND));
            }
            if (hasLargeDocuments) {
                client.setPadding(this::drawPaddingBytes);
            }
            clients.add(client);
            for (int loopCount = random.nextInt(1, 3); loopCount > 0; loopCount--) {
                activeLoopCount++;
                scheduleCall(client);
            }
        }
    }

    /** Starts no further call, and waits for those in progress. */
    void stop() {
        isStopped = true;
        cluster.waitUntil(
                "all calls have ended", () -> activeLoopCount == 0 && (keyRepeater == null || keyRepeater.isIdle()));
    }

    /** Makes a share of the calls transactions across roots, once the cluster has change sets. */
    void enableTransactions(RandomSource ownRandom) {
        transactionProbability = ownRandom.drawElement(List.of(0.0, 0.1, 0.3, 0.6));
    }

    /** Gets all that transactions have named in a further one, which shows whether each with an unknown outcome is whole. */
    void getTransactionDocuments() {
        if (!transactionCoordinates.isEmpty()) {
            cluster.createClient()
                    .executeTransaction(
                            transactionCoordinates.stream().map(Mutation::get).toList(), null)
                    .awaitValue();
        }
    }

    /** Demands that every root accepts a write which replaces all its documents. */
    void overwriteRoots() {
        SimulatedClient client = cluster.createClient();
        for (String root : roots) {
            client.write(List.of(Mutation.deleteRecursive(root), Mutation.put(root + "/profile", "{}")))
                    .awaitValue();
        }
    }

    /** Draws a coordinate of {@code root} that may hold a document. The collection of orders never does. */
    String drawCoordinate(String root) {
        int lastOrderId = lastOrderIds.getOrDefault(root, 1);
        int orderId = random.nextBoolean()
                ? random.nextInt(1, lastOrderId + 1)
                : Math.max(1, lastOrderId - random.nextInt(3));
        return switch (random.nextInt(10)) {
            case 0 -> root;
            case 1 -> root + "/billing";
            case 2, 3 -> root + "/profile";
            case 4 -> root + "/orders/" + orderId + "/note";
            default -> root + "/orders/" + orderId;
        };
    }

    /** Calls come in bursts, because races need calls that are close together and faults need time. */
    private void scheduleCall(SimulatedClient client) {
        long nowNanos = cluster.getEnvironment().events().getNanos();
        long delayNanos = switch (random.nextInt(10)) {
            case 0 -> random.nextLong(maxIdleNanos);
            case 1, 2 -> maxIdleNanos - nowNanos % maxIdleNanos;
            default -> random.nextLong(1, 2 * MILLISECOND);
        };
        client.getProcess().getLoop().post(delayNanos, () -> {
            String root = random.drawElement(roots);
            if (isStopped) {
                activeLoopCount--;
            } else if (transactionProbability > 0 && usesChangeSets() && random.drawChance(transactionProbability)) {
                sendTransaction(client);
            } else if (random.drawChance(writeProbability)) {
                sendWrite(client, root);
            } else if (random.drawChance(0.15)) {
                SubringQuery query = drawOrdersQuery(root, 1);
                followCursor(client, query, client.read(List.of(query)));
            } else {
                client.read(drawQueries(root)).addListener(() -> scheduleCall(client));
            }
        });
    }

    private void sendWrite(SimulatedClient client, String root) {
        int mutationCount = random.drawChance(0.3) ? random.nextInt(2, 5) : 1;
        List<Mutation> mutations = Stream.generate(() -> addCondition(drawMutation(root)))
                .limit(mutationCount)
                .toList();
        boolean hasKey = random.drawChance(0.15);
        List<Operation> operations = client.createOperations(
                mutations, hasKey ? "key-" + valueCount + (usesChangeSets() ? "-" + random.nextLong() : "") : null);
        Reply<WriteResult> reply = client.executeOperations(mutations, operations);
        reply.addListener(() -> {
            if (hasKey && keyRepeater != null) {
                keyRepeater.repeatWrite(operations, reply);
            }
            WriteResult result = reply.findValue();
            if (result != null) {
                if (hasKey && mutationCount > 1) {
                    cluster.getEnvironment().coverage().increment("keyed_batches_committed");
                }
                onCommitted(mutations, result);
            }
            scheduleCall(client);
        });
    }

    /** A transaction of gets looks at the documents that the others write most, so that it would see a part of one. */
    private void sendTransaction(SimulatedClient client) {
        boolean isReadOnly = random.drawChance(0.25);
        List<Mutation> mutations = !isReadOnly && random.drawChance(0.4)
                ? drawPurchase()
                : Stream.generate(() -> random.drawElement(roots))
                        .limit(random.nextInt(2, 6))
                        .map(root -> isReadOnly
                                ? Mutation.get(drawCounterCoordinate(root))
                                : addCondition(drawMutation(root)))
                        .toList();
        mutations.forEach(mutation -> transactionCoordinates.add(mutation.coordinate()));
        Reply<WriteResult> reply =
                client.executeTransaction(mutations, random.drawChance(0.15) ? "key-" + random.nextLong() : null);
        reply.addListener(() -> {
            WriteResult result = reply.findValue();
            if (result != null) {
                onCommitted(mutations, result);
            }
            scheduleCall(client);
        });
    }

    /** Purchases have one decider and increment the same counters, so their intents form chains. */
    private List<Mutation> drawPurchase() {
        return Stream.concat(
                        roots.stream().limit(3).map(root -> drawIncrement(root + "/billing")),
                        Stream.of(addCondition(drawMutation(random.drawElement(roots)))))
                .toList();
    }

    private void onCommitted(List<Mutation> mutations, WriteResult result) {
        mutations.stream()
                .filter(mutation -> mutation.kind().storesDocument())
                .forEach(mutation -> knownVersions.put(mutation.coordinate(), result.version()));
        readBack(random.drawElement(mutations).coordinate());
    }

    /** Sometimes reads a document from any client at the moment of its acknowledgement, when a stale read is likeliest. */
    private void readBack(String coordinate) {
        if (random.drawChance(0.3)) {
            SimulatedClient reader = random.drawElement(clients);
            activeLoopCount++;
            reader.getProcess().getLoop().post(1, () -> reader.get(coordinate).addListener(() -> activeLoopCount--));
        }
    }

    private void followCursor(SimulatedClient client, SubringQuery query, Reply<Page> reply) {
        reply.addListener(() -> {
            Page page = reply.findValue();
            if (page != null && page.subrings().getFirst().cursor() != null && random.drawChance(0.7)) {
                followCursor(
                        client,
                        query,
                        client.readNextPage(
                                random.nextBoolean() ? query.withLimit(100) : query,
                                page.subrings().getFirst()));
            } else {
                scheduleCall(client);
            }
        });
    }

    private Mutation drawMutation(String root) {
        if (usesChangeSets() && random.drawChance(0.3)) {
            return random.drawChance(0.7)
                    ? drawIncrement(drawCounterCoordinate(root))
                    : Mutation.get(drawCounterCoordinate(root));
        }
        valueCount++;
        String value = "{\"value\":" + valueCount + "}";
        int percentile = random.nextInt(100);
        if (percentile < 20) {
            int orderId = lastOrderIds.merge(root, 1, (last, step) -> Math.min(MAX_ORDER_ID, last + step));
            return Mutation.put(root + "/orders/" + orderId, value);
        }
        String coordinate = drawCoordinate(root);
        if (percentile < 65) {
            return Mutation.put(coordinate, value);
        } else if (percentile < 80) {
            return Mutation.patch(coordinate, "{\"patch" + random.nextInt(2) + "\":" + valueCount + "}");
        } else if (percentile < 90) {
            return Mutation.delete(coordinate);
        } else if (percentile < 95) {
            return Mutation.deleteRecursive(random.drawChance(0.3) ? root + "/orders" : coordinate);
        }
        return Mutation.check(coordinate);
    }

    private boolean usesChangeSets() {
        return cluster.getTopology().isEnabled(Feature.CHANGE_SETS);
    }

    /** Most increments go to one document of the root, so that several are pending at once. */
    private String drawCounterCoordinate(String root) {
        return random.drawChance(0.7) ? root + "/billing" : drawCoordinate(root);
    }

    private Mutation drawIncrement(String coordinate) {
        return Mutation.increment(
                coordinate,
                new Mutation.Increment(
                        COUNTER_MEMBER,
                        random.nextInt(-MAX_COUNT / 2, MAX_COUNT),
                        0,
                        3 * MAX_COUNT,
                        random.nextBoolean()));
    }

    private Mutation.Predicate drawPredicate() {
        return random.drawChance(0.25)
                ? Mutation.Predicate.DOCUMENT_EXISTS
                : new Mutation.Predicate(
                        COUNTER_MEMBER,
                        random.drawElement(List.of(FieldPredicate.Operator.values())),
                        random.nextInt(MAX_COUNT));
    }

    private int drawPaddingBytes() {
        int byteCount = random.drawChance(0.05)
                ? Math.min(remainingPaddingBytes, random.drawBoundaryBiased(300 << 10, 3 << 20))
                : 0;
        remainingPaddingBytes -= byteCount;
        return byteCount;
    }

    private Mutation addCondition(Mutation mutation) {
        if (mutation.kind() != Mutation.Kind.CHECK && !random.drawChance(0.15)) {
            return mutation;
        }
        if (usesChangeSets() && random.drawChance(0.4)) {
            return mutation.withPredicate(drawPredicate());
        }
        Long version = knownVersions.get(mutation.coordinate());
        return version == null || random.drawChance(0.2) ? mutation.withIfAbsent() : mutation.withIfVersion(version);
    }

    private List<SubringQuery> drawQueries(String root) {
        return switch (random.nextInt(4)) {
            case 0 ->
                List.of(
                        SubringQuery.ofDocument(root + "/profile"),
                        drawOrdersQuery(root, random.nextInt(1, 3)),
                        SubringQuery.ofDocument(root + "/billing"));
            case 1 ->
                List.of(SubringQuery.ofDescendants(
                        root, random.nextInt(1, 4), random.drawBoundaryBiased(1, 100), random.nextBoolean()));
            default -> List.of(SubringQuery.ofDocument(drawCoordinate(root)));
        };
    }

    private SubringQuery drawOrdersQuery(String root, int depth) {
        return SubringQuery.ofDescendants(
                        root + "/orders",
                        depth,
                        random.drawChance(0.2) ? 100 : random.nextInt(1, 8),
                        random.nextBoolean())
                .withBounds(drawBound(), drawBound());
    }

    private @Nullable String drawBound() {
        return random.drawChance(0.2) ? String.valueOf(random.nextInt(MAX_ORDER_ID)) : null;
    }
}
