package io.arcstore.verification.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.cluster.Polling;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ArcstoreClientMetrics;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Causes incidents in a cluster of real processes under load, and waits until the dashboard, the command {@code status} and the
 * metrics all name each. It prints how long that took.
 */
@Timeout(900)
class IncidentsIT {
    /** Long enough to stand out on a busy machine. A process runs for 170 ms between two freezes. */
    private static final long FREEZE_MILLIS = Long.getLong("arcstore.freezeMillis", 300);

    private static final String SCRAPE_FAILURE = "the scrape has failed";

    private final Semaphore callPermits = new Semaphore(50);
    private final List<String> deadNodeIds = new ArrayList<>();
    private final MeterRegistry clientMeters = new SimpleMeterRegistry();
    private DashboardBrowser browser;
    private TestCluster cluster;
    private ClusterFile file;
    private long incidentNanos;

    @Test
    void dashboardStatusAndMetricsNameEachIncident(@TempDir Path directory) throws Exception {
        try (DashboardBrowser startedBrowser = DashboardBrowser.start();
                TestCluster startedCluster = TestCluster.start(directory, 6, "--zones=3", "--memory=512m");
                ArcstoreClient client = startedCluster.connect();
                ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
            browser = startedBrowser;
            cluster = startedCluster;
            file = cluster.getFile();
            new ArcstoreClientMetrics(client).bindTo(clientMeters);
            var _ = load.scheduleAtFixedRate(() -> sendCall(client), 0, 5, TimeUnit.MILLISECONDS);
            browser.driver().get(file.gateway());
            browser.submitText("token", file.token());

            checkHealthyCluster();
            checkSlowNodes();
            checkHungGateway();
            checkDeadNodes(client);
            checkClientMeters();
        }
    }

    private void checkClientMeters() {
        assertThat(clientMeters
                        .get("arcstore.client.calls")
                        .tags("operation", "page", "outcome", "OK")
                        .timer()
                        .count())
                .isPositive();
        assertThat(clientMeters.get("arcstore.client.hedges").functionCounter().count())
                .isPositive();
        assertThat(clientMeters.get("arcstore.client.retries").functionCounter().count())
                .isPositive();
    }

    private void checkHealthyCluster() throws InterruptedException {
        incidentNanos = System.nanoTime();
        awaitViews("none", List.of("(?i)\\bhealthy", "users/hot"), "cluster_health\\{state=\"healthy\"} 1");
        TestCluster.waitUntil(
                "the check passes", () -> cluster.run("status", "--check").exitCode() == 0);
        browser.awaitText("figure .legend", "p99 [0-9]");
    }

    private void checkSlowNodes() throws Exception {
        if (Boolean.getBoolean("arcstore.isQuiet")) {
            // A busy machine may never meet the budget, so that the time to name a miss says nothing.
            awaitViews("pages within budget", List.of("(?s)\\A(?!.*over budget)"), "(?s)\\A(?!.*over_budget)");
        }
        try (var _ = freezeRepeatedly("n1", "n2", "n4", "n5")) {
            CompletableFuture<Void> pages = CompletableFuture.runAsync(
                    () -> awaitViews(
                            "pages over budget",
                            List.of("Pages are over budget"),
                            "problems\\{kind=\"pages_over_budget\""),
                    Thread::startVirtualThread);
            awaitViews(
                    "two slow zones",
                    List.of("Slow nodes: n1, n2, n4, n5 \\(all of zone z1 and zone z2\\)"),
                    "(?s)(node_slow\\{node=\"n[1245]\"[^\n]* 1.*){4}",
                    "(?s)(node_slow\\{node=\"n[36]\"[^\n]* 0.*){2}");
            pages.join();
            browser.saveScreenshot("dashboard-slow-zones");
        }
        try (var _ = freezeRepeatedly("n3")) {
            awaitViews(
                    "a slow node",
                    List.of("Slow nodes: [^;]*n3[^;]*; their processes pause"),
                    "node_slow\\{node=\"n3\".* 1");
        }
    }

    private void checkHungGateway() throws Exception {
        sendSignal("STOP", String.valueOf(file.gatewayPid()));
        try {
            incidentNanos = System.nanoTime();
            awaitViews(
                    "a hung gateway", List.of("The gateway (has not answered|\\S+ does not answer)"), SCRAPE_FAILURE);
            assertThat(browser.getTexts("#health")).containsExactly("Unknown");
            assertThat(browser.isDisplayed("login")).isFalse();
            browser.saveScreenshot("dashboard-hung-gateway");
        } finally {
            sendSignal("CONT", String.valueOf(file.gatewayPid()));
        }
        awaitViews("none again", List.of("(?i)(?<!state: )\\bhealthy"), "cluster_health\\{state=\"healthy\"} 1");
    }

    private void checkDeadNodes(ArcstoreClient client) throws IOException {
        Topology topology = client.fetchTopology();
        List<String> controllerOwners =
                topology.getPlacement(Arc.CONTROLLER_ID).arc().owners();
        Member first = topology.getMember(controllerOwners.getFirst());
        killNode(first.id());
        long underreplicatedCount = countDataArcs(topology, 1);
        awaitViews(
                "one dead node",
                List.of(
                        "(?i)degraded",
                        "No answer from " + first.id(),
                        "\\b" + underreplicatedCount + " of \\d+ arcs lack a copy.* 2 of 3"),
                "cluster_underreplicated_arcs " + underreplicatedCount + "\\.0",
                "cluster_unavailable_arcs 0",
                "node_up\\{node=\"" + first.id() + "\".* 0");
        assertThat(cluster.run("status", "--check").exitCode()).isOne();

        // Only the dead node could take these replicas without sharing a zone.
        Member leaving = topology.getCluster().members().stream()
                .filter(member -> member.zone().equals(first.zone()) && !member.equals(first))
                .findFirst()
                .orElseThrow();
        incidentNanos = System.nanoTime();
        cluster.run("node", "remove", leaving.id(), "--no-wait").requireSuccess();
        awaitViews(
                "a blocked migration",
                List.of("The migration is blocked: " + first.id() + " in zone " + first.zone() + " is unreachable"),
                "problems\\{kind=\"migration_blocked\"");

        topology = client.fetchTopology();
        killNode(findPartner(topology, first.id()));
        long unavailableCount = countDataArcs(topology, 2);
        awaitViews(
                "two dead nodes",
                List.of("(?i)unavailable", "\\b" + unavailableCount + " of \\d+ arcs have no majority"),
                "cluster_health\\{state=\"unavailable\"} 1",
                "cluster_unavailable_arcs " + unavailableCount + "\\.0");

        controllerOwners = topology.getPlacement(Arc.CONTROLLER_ID).arc().owners();
        for (String owner : controllerOwners) {
            if (!deadNodeIds.contains(owner) && 2 * countDead(controllerOwners) <= controllerOwners.size()) {
                killNode(owner);
            }
        }
        awaitViews("a dead controller", List.of("The controller has no majority"), "cluster_controller_available 0");
        browser.saveScreenshot("dashboard-outage");
    }

    /** Returns another owner of a data arc of {@code nodeId}. */
    private static String findPartner(Topology topology, String nodeId) {
        return topology.getPlacements().stream()
                .filter(row -> row.arc().id() != Arc.CONTROLLER_ID
                        && row.arc().owners().contains(nodeId))
                .flatMap(row -> row.arc().owners().stream())
                .filter(owner -> !owner.equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private long countDataArcs(Topology topology, int minDeadCount) {
        return topology.getPlacements().stream()
                .filter(row -> row.arc().id() != Arc.CONTROLLER_ID
                        && countDead(row.arc().owners()) >= minDeadCount)
                .count();
    }

    private long countDead(List<String> nodeIds) {
        return nodeIds.stream().filter(deadNodeIds::contains).count();
    }

    private void killNode(String nodeId) throws IOException {
        incidentNanos = System.nanoTime();
        cluster.signalNode(nodeId, "KILL");
        deadNodeIds.add(nodeId);
    }

    private void sendCall(ArcstoreClient client) {
        if (callPermits.tryAcquire()) {
            int choice = ThreadLocalRandom.current().nextInt(1000);
            CompletableFuture<?> call = choice < 100
                    ? client.putAsync("users/" + choice + "/profile", "{}".getBytes(UTF_8))
                    : client.readAsync(choice < 400 ? "users/hot" : "users/" + choice, List.of());
            var _ = call.whenComplete((_, _) -> callPermits.release());
        }
    }

    private AutoCloseable freezeRepeatedly(String... nodeIds) throws IOException {
        String processIds = file.nodes().stream()
                .filter(node -> Arrays.asList(nodeIds).contains(node.id()))
                .map(node -> String.valueOf(node.pid()))
                .collect(Collectors.joining(" "));
        incidentNanos = System.nanoTime();
        Process freezer = new ProcessBuilder(
                        "bash",
                        "-c",
                        "while kill -STOP $0; do sleep $1; kill -CONT $0; sleep 0.17; done",
                        processIds,
                        String.valueOf((double) FREEZE_MILLIS / 1000))
                .start();
        return () -> {
            freezer.destroyForcibly().waitFor();
            sendSignal("CONT", processIds);
        };
    }

    private static void sendSignal(String signal, String processIds) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + processIds)
                        .start()
                        .waitFor())
                .isZero();
    }

    /** {@code textPatterns} must all match both the dashboard and the output of {@code status}. */
    private void awaitViews(String incident, List<String> textPatterns, String... metricPatterns) {
        List<CompletableFuture<String>> delays = List.of(
                awaitView("dashboard", this::readDashboard, textPatterns),
                awaitView("status", () -> cluster.run("status").output(), textPatterns),
                awaitView("metrics", this::scrapeGateway, List.of(metricPatterns)));
        System.out.println("Incident " + incident + ": "
                + delays.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<String> awaitView(String name, Supplier<String> view, List<String> patterns) {
        return CompletableFuture.supplyAsync(
                () -> {
                    AtomicReference<String> text = new AtomicReference<>();
                    boolean isMatched = Polling.waitUntil(Duration.ofMinutes(2), () -> {
                        text.set(view.get());
                        return patterns.stream()
                                .allMatch(pattern -> Pattern.compile(pattern)
                                        .matcher(text.get())
                                        .find());
                    });
                    assertThat(isMatched)
                            .as("the %s matches %s:%n%s", name, patterns, text.get())
                            .isTrue();
                    return String.format(
                            Locale.ROOT, "%s %.1f s", name, (double) (System.nanoTime() - incidentNanos) / 1e9);
                },
                Thread::startVirtualThread);
    }

    private synchronized String readDashboard() {
        return String.join("\n", browser.getTexts("#health, #error, main:not(.stale) :is(#problems li, #roots td)"));
    }

    /** Prometheus reports a failure as the metric {@code up}. */
    private String scrapeGateway() {
        try {
            URLConnection connection =
                    URI.create(file.gateway() + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
            connection.setRequestProperty("Authorization", "Bearer " + file.token());
            connection.setReadTimeout(5000);
            try (var input = connection.getInputStream()) {
                return new String(input.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("arcstore_cluster_"))
                        .collect(Collectors.joining("\n"));
            }
        } catch (IOException failure) {
            return SCRAPE_FAILURE + ": " + failure;
        }
    }
}
