package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Topology;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.verification.history.IndexOrder;
import io.arcstore.verification.history.ObservedDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps one index of each scope for the workload, and builds and deletes a second one in turn while the faults run. At the end each must
 * agree with the documents.
 */
final class IndexAudit implements AutoCloseable {
    static final String ORDER_INDEX = "orders";

    private static final String REBUILT_INDEX = "rebuilt";
    private static final String REBUILT_UNIQUE_INDEX = "rebuilt_logins";
    private static final String MEMBER = "id";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int READY_POLL_COUNT = 15;

    /** The workload has integers in the field, and the requests of maximum size have ASCII strings. */
    private static final Comparator<JsonNode> FIELD_ORDER = Comparator.comparing(JsonNode::isString)
            .thenComparingLong(field -> field.isString() ? 0 : field.longValue())
            .thenComparing(field -> field.asString());

    private final ArcstoreClient client;
    private final Workload workload;
    private final Findings findings;
    private final UniqueLoad uniqueLoad;
    private @Nullable CompletableFuture<Void> thread;
    private volatile boolean isStopped;

    IndexAudit(ArcstoreClient client, Workload workload, Findings findings) {
        this.client = client;
        this.workload = workload;
        this.findings = findings;
        this.uniqueLoad = new UniqueLoad(client, workload, findings, () -> !isStopped);
    }

    static IndexOrder createOrder(String indexName, @Nullable Long after) {
        return new IndexOrder(indexName, indexName.equals(REBUILT_INDEX), List.of(MEMBER), List.of(), after, null);
    }

    /** Has no effect on a cluster without indexes, or a second time. */
    void startBuilds(Topology topology) {
        if (thread == null && topology.isEnabled(Feature.GLOBAL_INDEXES)) {
            createIndex(createDefinition(ORDER_INDEX, "*/*/orders/*"));
            createIndex(UniqueLoad.createDefinition(UniqueLoad.INDEX));
            awaitBuild(UniqueLoad.INDEX);
            thread = CompletableFuture.allOf(
                    workload.startThread(() -> repeatBuilds(createDefinition(REBUILT_INDEX, "*/*/**"))),
                    workload.startThread(() -> repeatBuilds(UniqueLoad.createDefinition(REBUILT_UNIQUE_INDEX))),
                    workload.startThread(uniqueLoad::sendCalls));
        }
    }

    void stopLoad() {
        isStopped = true;
        if (thread != null) {
            thread.join();
        }
    }

    /** Every write has ended. */
    void checkIndexes(Collection<RootHistory> roots) {
        if (thread == null) {
            return;
        }
        List.of(ORDER_INDEX, REBUILT_INDEX, REBUILT_UNIQUE_INDEX).forEach(this::awaitBuild);
        List.of(UniqueLoad.INDEX, REBUILT_UNIQUE_INDEX).forEach(uniqueLoad::checkSharedValues);
        for (RootHistory root : roots) {
            String coordinate = root.getCoordinate();
            List<ObservedDocument> exported = Waits.retryUntilSuccess("an export", () -> {
                List<ObservedDocument> documents = new ArrayList<>();
                client.export(coordinate, document -> documents.add(observeDocument(document)));
                return documents;
            });
            compareIndex(ORDER_INDEX, coordinate, path -> path.matches("[^/]+/[^/]+/orders/[^/]+"), exported);
            compareIndex(REBUILT_INDEX, coordinate, _ -> true, exported);
        }
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private void repeatBuilds(IndexDefinition definition) {
        createIndex(definition);
        for (int readyCount = 0; !isStopped; Waits.sleep(POLL_INTERVAL)) {
            if (isReady(definition.name()) && ++readyCount % READY_POLL_COUNT == 0) {
                Waits.retryUntilSuccess("the deletion of an index", () -> deleteIndex(definition.name()));
                createIndex(definition);
                findings.incrementCount("index builds repeated");
            }
        }
    }

    private boolean deleteIndex(String name) {
        if (client.listIndexes().stream()
                .anyMatch(status -> status.index().getName().equals(name))) {
            client.deleteIndex(name);
        }
        return true;
    }

    private static IndexDefinition createDefinition(String name, String pattern) {
        return new IndexDefinition(
                name, pattern, IndexDefinition.Scope.ROOT, /* isUnique= */ false, List.of("/" + MEMBER));
    }

    private void createIndex(IndexDefinition definition) {
        Waits.retryUntilSuccess("the creation of an index", () -> client.createIndex(definition));
    }

    private void awaitBuild(String name) {
        Waits.waitUntilEmpty("the build of an index", () -> isReady(name) ? List.of() : List.of(name));
        findings.logEvent("the index " + name + " is ready");
    }

    private boolean isReady(String name) {
        return Waits.retryUntilSuccess("the state of an index", () -> client.getIndex(name))
                        .index()
                        .getState()
                == Index.State.READY;
    }

    private void compareIndex(String name, String root, Predicate<String> isMatch, List<ObservedDocument> exported) {
        List<ObservedDocument> expected = exported.reversed().stream()
                .filter(document -> isMatch.test(document.coordinate()))
                .filter(document -> getField(document).isValueNode())
                .sorted(Comparator.comparing(IndexAudit::getField, FIELD_ORDER.reversed()))
                .toList();
        List<ObservedDocument> actual = Waits.retryUntilSuccess("a query", () -> {
            List<ObservedDocument> documents = new ArrayList<>();
            client.query(IndexQuery.of(name, root).withDescendingOrder())
                    .forEach(document -> documents.add(observeDocument(document)));
            return documents;
        });
        findings.addCount("index entries compared", expected.size());
        findings.checkPromise(
                Promise.INDEXES,
                actual.equals(expected),
                () -> "the index " + name + " of " + root + " has " + actual + ", and the export " + expected);
    }

    private static JsonNode getField(ObservedDocument document) {
        return JsonMapper.shared().readTree(document.value()).path(MEMBER);
    }

    private static ObservedDocument observeDocument(Document document) {
        return new ObservedDocument(
                document.getPath(), document.getVersion(), RootHistory.decodeValue(document.getJson()));
    }
}
