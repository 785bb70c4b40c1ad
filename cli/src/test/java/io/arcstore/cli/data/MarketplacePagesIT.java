package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.ShopperPages.PageEntry;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Imports the Online Retail data set, or generated data without it, into 6 node processes and reads every page. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MarketplacePagesIT {
    private static final List<Subring> SUBRINGS = List.of(
            Subring.ofDocument("profile"),
            Subring.of("orders").withLimit(10).withDescendingOrder(),
            Subring.ofDocument("billing"));
    private static final String READ_REQUEST = """
            {"coordinate": "ROOT", "subrings": [{"path": "profile", "depth": 0},
              {"path": "orders", "limit": 10, "order": "desc"}, {"path": "billing", "depth": 0}]}""";

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    private static Path file;
    private static Map<String, List<PageEntry>> expectedPages;

    @BeforeAll
    static void importFile() throws IOException {
        Path publicFile = Path.of(System.getProperty("arcstore.testData", ""), "online-retail.jsonl.gz");
        file = Files.exists(publicFile)
                ? publicFile
                : ShopperPages.generateFile(directory.resolve("generated.jsonl.gz"));
        expectedPages = ShopperPages.computePages(file);
        assertThat(expectedPages).hasSizeGreaterThanOrEqualTo(500);
        cluster = TestCluster.start(directory.resolve("cluster"), 6);
        assertThat(cluster.run("import", file.toString(), "--json").requireSuccess())
                .contains("\"stored_records\":" + ShopperPages.readLines(file).size());
    }

    @Test
    void everyPageEqualsTheFile() throws IOException {
        assertEveryPage();
    }

    @Test
    void exportReturnsEveryLineOfTheFile() throws IOException {
        Path exported = directory.resolve("export.jsonl.gz");
        cluster.run("export", "users", "--output", exported.toString()).requireSuccess();
        assertThat(ShopperPages.readLines(exported).stream().sorted().toList())
                .isEqualTo(ShopperPages.readLines(file).stream().sorted().toList());
    }

    /** A page adds a third owner when one is slow. Their share depends on the machine load, so it is only printed. */
    @Test
    void pagesTouchOnlyTheirOwnersAndNormallyTwo() throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            Map<Set<String>, List<String>> rootsByOwners = expectedPages.keySet().stream()
                    .collect(Collectors.groupingBy(root ->
                            Set.copyOf(client.locate(root).arcs().getFirst().owners())));
            long twoNodePageCount = 0;
            long contactCount = 0;
            for (Map.Entry<Set<String>, List<String>> group : rootsByOwners.entrySet()) {
                Set<String> owners = group.getKey();
                assertThat(owners).hasSize(3);
                Map<String, Long> before = awaitStableContactCounts(client);
                for (String root : group.getValue()) {
                    List<String> nodes = client.read(root, SUBRINGS).nodes();
                    assertThat(nodes).hasSizeGreaterThanOrEqualTo(2).isSubsetOf(owners);
                    twoNodePageCount += nodes.size() == 2 ? 1 : 0;
                }
                for (Map.Entry<String, Long> after :
                        awaitStableContactCounts(client).entrySet()) {
                    long increase = after.getValue() - before.get(after.getKey());
                    contactCount += increase;
                    if (!owners.contains(after.getKey())) {
                        assertThat(increase)
                                .as("requests to %s for pages of %s", after.getKey(), owners)
                                .isZero();
                    }
                }
            }
            int pageCount = expectedPages.size();
            System.out.printf(
                    "%d of %d pages list two nodes; the nodes counted %d requests and probes%n",
                    twoNodePageCount, pageCount, contactCount);
            assertThat(contactCount).isGreaterThanOrEqualTo(2L * pageCount);
            assertThat(twoNodePageCount).isGreaterThan(pageCount / 2);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void everyPageEqualsTheFileAfterEveryNodeIsKilled() throws IOException {
        for (ClusterFile.Node node : cluster.getFile().nodes()) {
            cluster.signalNode(node.id(), "KILL");
        }
        cluster.run("cluster", "start").requireSuccess();
        assertEveryPage();
    }

    /** Returns the requests and probes that each node has counted, once no hedged request is still arriving. */
    private static Map<String, Long> awaitStableContactCounts(ArcstoreClient client) {
        List<Map<String, Long>> samples = new ArrayList<>();
        TestCluster.waitUntil("the counters are stable", () -> {
            samples.add(client.getStatus().nodes().stream()
                    .filter(NodeReport::isReachable)
                    .collect(Collectors.toMap(
                            node -> node.member().id(),
                            node -> node.getCounters().get("reads")
                                    + node.getCounters().get("read_confirmations"))));
            return samples.getLast().size() == 6 && Collections.frequency(samples, samples.getLast()) == 4;
        });
        return samples.getLast();
    }

    private static void assertEveryPage() throws IOException {
        try (ArcstoreClient client = cluster.connect();
                GatewayClient gateway = new GatewayClient(cluster.getFile());
                ExecutorService threads = Executors.newFixedThreadPool(4)) {
            CompletableFuture.allOf(expectedPages.keySet().stream()
                            .map(root -> CompletableFuture.runAsync(() -> assertPage(client, gateway, root), threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private static void assertPage(ArcstoreClient client, GatewayClient gateway, String root) {
        List<PageEntry> expected = expectedPages.get(root);
        assertThat(client.read(root, SUBRINGS).subrings())
                .flatMap(SubringResult::documents)
                .map(document ->
                        new PageEntry(document.getCoordinate().toString(), new String(document.getJson(), UTF_8)))
                .isEqualTo(expected);

        String body = gateway.fetchText("POST", "/v1/read", READ_REQUEST.replace("ROOT", root));
        assertThat(JsonMapper.shared().readTree(body).findValuesAsString("coordinate"))
                .isEqualTo(expected.stream().map(PageEntry::coordinate).toList());
        assertThat(body)
                .containsSubsequence(expected.stream()
                        .flatMap(entry -> Stream.of(entry.coordinate(), "\"document\":" + entry.json() + "}"))
                        .toList());
    }
}
