package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.IndexOrder;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.checks.IndexCheck;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In the seeds from {@link #FIRST_SEED} on, creates and deletes indexes under load and faults, and records their queries in the history. At the
 * end each index must equal a full scan, and deleting them must delete every entry.
 */
public final class IndexWorkload {
    public static final long FIRST_SEED = 2_000_000;

    private static final long SEED_COUNT = 1_000_000;

    private static final List<Shape> SHAPES = List.of(
            new Shape("orders", "/orders", false, List.of("value")),
            new Shape("counters", "", true, List.of("count")),
            new Shape("all", "", true, List.of("value")),
            new Shape("patched", "/orders", true, List.of("patch0", "value")));

    /** Makes most writes and increments of the data workload claim an entry. */
    private static final List<IndexDefinition> GLOBAL_DEFINITIONS = Stream.of("value", "count")
            .map(member -> new IndexDefinition(
                    "global_" + member,
                    "users/*/**",
                    IndexDefinition.Scope.GLOBAL,
                    /* isUnique= */ false,
                    List.of("/" + member)))
            .toList();

    private final SimulatedCluster cluster;
    private final DataWorkload data;
    private final boolean isEnabled;
    private final RandomSource random;
    private final @Nullable UniqueWorkload unique;
    private int activeLoopCount;
    private boolean isStopped;

    /** An index of the children of {@code path} in each root or, if it {@code isRecursive}, of its whole subtree. */
    private record Shape(String name, String path, boolean isRecursive, List<String> members) {
        IndexDefinition createDefinition() {
            return new IndexDefinition(
                    name,
                    "users/*" + path + (isRecursive ? "/**" : "/*"),
                    IndexDefinition.Scope.ROOT,
                    /* isUnique= */ false,
                    members.stream().map(member -> "/" + member).toList());
        }

        SubringQuery createSubring(String root, int limit, boolean isDescending) {
            return SubringQuery.ofDescendants(root + path, isRecursive ? Integer.MAX_VALUE : 1, limit, isDescending);
        }

        IndexOrder createOrder(List<Long> fixedValues, @Nullable Long after, @Nullable Long before) {
            return new IndexOrder(name, isRecursive, members, fixedValues, after, before);
        }
    }

    IndexWorkload(SimulatedCluster cluster, DataWorkload data, long seed) {
        this.cluster = cluster;
        this.data = data;
        this.isEnabled = hasIndexes(seed);
        this.random = new RandomSource(Long.rotateLeft(seed, 29) + 7);
        this.unique =
                isEnabled && seed / 2 % 3 != 0 ? new UniqueWorkload(cluster, data.getRoots(), random.fork()) : null;
    }

    /** Applies {@code configurer}, but keeps the nodes of a seed with indexes free of other rows in their key family. */
    static ClusterConfig configureCluster(ClusterConfig config, long seed, UnaryOperator<ClusterConfig> configurer) {
        ClusterConfig configured = configurer.apply(config);
        return hasIndexes(seed) ? configured.withNodeFactory(config.nodeFactory()) : configured;
    }

    private static boolean hasIndexes(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + SEED_COUNT;
    }

    /** The clients of the data workload exist. The history of an accepted loss cannot have transactions. */
    void start(boolean sendsTransactions) {
        if (!isEnabled) {
            return;
        }
        SHAPES.forEach(shape -> scheduleCreation(shape.createDefinition(), random.drawChance(0.3)));
        if (unique != null) {
            scheduleCreation(UniqueWorkload.DEFINITION, /* isTemporary= */ false);
            scheduleCreation(random.drawElement(GLOBAL_DEFINITIONS), random.drawChance(0.3));
            unique.start(data.getClients(), sendsTransactions);
        }
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            activeLoopCount++;
            scheduleQuery(random.drawElement(data.getClients()));
        }
    }

    /** Starts no further call, and waits for the queries in progress. */
    void stop() {
        isStopped = true;
        if (unique != null) {
            unique.stop();
        }
        cluster.waitUntil("all queries have ended", () -> activeLoopCount == 0);
    }

    /** Compares the entries, and the pages of each index, with the documents. The cluster is healthy and has no load. */
    void checkIndexes() {
        if (!isEnabled || !cluster.getTopology().isEnabled(Feature.INDEXES)) {
            return;
        }
        new IndexCheck(cluster).awaitExactEntries();
        SimulatedClient client = cluster.createClient();
        List<ObservedDocument> exported = SimulatedClient.listDocuments(client.awaitExport());
        for (Shape shape : SHAPES) {
            if (findIndex(shape.name()) != null) {
                data.getRoots().forEach(root -> checkPages(client, shape, root, exported));
            }
        }
        if (unique != null) {
            unique.checkValues();
        }
        for (Index index : cluster.getTopology().getCluster().getIndexCatalog().indexes()) {
            cluster.waitUntil(
                    "the index is deleted",
                    () -> cluster.getOperator()
                                    .callController(new ControllerRequest.DeleteIndex(index.id()))
                                    .awaitValue()
                            instanceof ControllerResponse.Committed);
        }
        new IndexCheck(cluster).awaitExactEntries();
    }

    private void scheduleCreation(IndexDefinition definition, boolean isTemporary) {
        scheduleTask(random.drawLogUniform(MILLISECOND, 6 * SECOND), () -> editIndex(definition, isTemporary));
    }

    private void checkPages(SimulatedClient client, Shape shape, String root, List<ObservedDocument> exported) {
        FilteredQuery query = new FilteredQuery(
                        shape.createSubring(root, random.nextInt(1, 10), random.nextBoolean()), null, null, false)
                .withIndex(shape.createOrder(List.of(), null, null));
        List<ObservedDocument> expected = query.selectDocuments(exported);
        List<ObservedDocument> actual = new SelectiveReader(cluster, client).awaitAllPages(query);
        if (!actual.equals(expected)) {
            throw new AssertionError("the pages of " + query + " are " + actual + "; a full scan yields " + expected);
        }
        cluster.getEnvironment().coverage().add("index_documents_compared", expected.size());
    }

    /** Creates the index until it exists. One that {@code isTemporary} is then deleted and created in turn. */
    private void editIndex(IndexDefinition definition, boolean isTemporary) {
        Index index = findIndex(definition.name());
        if (isStopped || (index != null && !isTemporary)) {
            return;
        }
        Runnable next = () -> scheduleTask(
                random.drawLogUniform(100 * MILLISECOND, 6 * SECOND), () -> editIndex(definition, isTemporary));
        if (!cluster.getTopology().isEnabled(Feature.INDEXES)) {
            next.run();
            return;
        }
        ControllerRequest request = index == null
                ? new ControllerRequest.CreateIndex(definition, random.nextLong(), ControllerRequest.ANY_EPOCH)
                : new ControllerRequest.DeleteIndex(index.id());
        activeLoopCount++;
        cluster.getOperator().callController(request).addListener(() -> {
            activeLoopCount--;
            next.run();
        });
    }

    private void scheduleQuery(SimulatedClient client) {
        client.getProcess().getLoop().post(random.drawLogUniform(MILLISECOND, 200 * MILLISECOND), () -> {
            Shape shape = random.drawElement(SHAPES);
            if (isStopped) {
                activeLoopCount--;
            } else if (findIndex(shape.name()) == null) {
                scheduleQuery(client);
            } else {
                new SelectiveReader(cluster, client)
                        .queryIndex(drawQuery(shape))
                        .addListener(() -> scheduleQuery(client));
            }
        });
    }

    private FilteredQuery drawQuery(Shape shape) {
        int maxValue = data.getValueCount() + 1;
        SubringQuery subring = shape.createSubring(
                random.drawElement(data.getRoots()),
                random.drawChance(0.3) ? 1000 : random.nextInt(1, 8),
                random.nextBoolean());
        FilteredQuery query = random.drawChance(0.3)
                ? FilteredQuery.draw(subring, "value", maxValue, random)
                : new FilteredQuery(subring, null, null, false);
        long recentValue = maxValue - random.nextLong(1, 10);
        return query.withIndex(
                random.drawChance(0.1)
                        ? shape.createOrder(List.of(recentValue), null, null)
                        : shape.createOrder(List.of(), drawBound(maxValue), drawBound(2 * maxValue)));
    }

    private @Nullable Long drawBound(int maxValue) {
        return random.drawChance(0.2) ? random.nextLong(maxValue) : null;
    }

    private @Nullable Index findIndex(String name) {
        return cluster.getTopology().getCluster().getIndexCatalog().findIndex(name);
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        cluster.getEnvironment().events().schedule(delayNanos, task);
    }
}
