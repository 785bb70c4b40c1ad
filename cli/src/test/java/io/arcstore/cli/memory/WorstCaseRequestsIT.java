package io.arcstore.cli.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.cli.memory.DocumentApi.DocumentDigest;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientTls;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Concurrent valid requests at the documented limits, against nodes with the smallest {@code --memory}. The properties
 * {@code arcstore.seed}, {@code arcstore.rounds}, {@code arcstore.readersPerRoot} and {@code arcstore.memoryMebibytes} vary the run.
 * With {@code arcstore.nodeHttp}, most requests use the HTTP API of the nodes.
 */
class WorstCaseRequestsIT {
    private static final long SEED = Long.getLong("arcstore.seed", 1);
    private static final int ROUND_COUNT = Integer.getInteger("arcstore.rounds", 1);
    private static final int MEMORY_MEBIBYTES = Integer.getInteger("arcstore.memoryMebibytes", 512);
    private static final int READERS_PER_ROOT = Integer.getInteger("arcstore.readersPerRoot", 3);
    private static final int CLIENT_COUNT = 4;
    private static final int PARTITION_COUNT = 32;
    private static final Pattern PEAK_RESIDENT_FIELD = Pattern.compile("VmHWM:\\s*(\\d+) kB");

    private final Random random = new Random(SEED);
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<ArcstoreClient> clients = new ArrayList<>();
    private final List<DocumentApi> apis = new ArrayList<>();
    private final List<CheckedRoot> roots = new ArrayList<>();
    private TestCluster cluster;
    private final List<GatewayClient> nodeClients = new ArrayList<>();
    private GatewayClient gateway;
    private CheckedRoot smallRoot;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, 3, "--memory=" + MEMORY_MEBIBYTES + "m", "--tls");
        gateway = new GatewayClient(cluster.getFile());
        apis.add(new DocumentApi.HttpApi(gateway));
        if (Boolean.getBoolean("arcstore.nodeHttp")) {
            addNodeApis(directory.resolve(ClusterFile.CERTIFICATES_DIRECTORY).resolve("ca.crt"));
        }
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(cluster.connect());
            apis.add(new DocumentApi.JavaApi(clients.getLast()));
        }
        smallRoot = createRoot(false);
        putEmptyObjects(smallRoot, 0, 10);
    }

    private void addNodeApis(Path caFile) throws IOException {
        JdkSslContext tls = (JdkSslContext)
                ClientTls.createBuilder(caFile).sslProvider(SslProvider.JDK).build();
        for (String address : cluster.getFile().seeds()) {
            nodeClients.add(new GatewayClient(
                    "https://" + address,
                    cluster.getFile().token(),
                    HttpClient.newBuilder().sslContext(tls.context())));
            apis.addAll(Collections.nCopies(CLIENT_COUNT, new DocumentApi.HttpApi(nodeClients.getLast())));
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        executor.shutdownNow();
        clients.forEach(ArcstoreClient::close);
        nodeClients.forEach(GatewayClient::close);
        gateway.close();
        cluster.close();
    }

    @Test
    void largestRequestsSucceedWithinMemoryAndSurviveARestart(@TempDir Path backupDirectory) throws Exception {
        List<CheckedRoot> readRoots = loadReadRoots();
        List<CheckedRoot> writtenRoots = List.of(
                createRoot(true),
                createRoot(false),
                createRoot(false),
                createRoot(false),
                createRangeSplitRoot(),
                createStripedRoot());

        for (int round = 0; round < ROUND_COUNT; round++) {
            writtenRoots.forEach(root -> startTasks(1, generator -> generator.runWriteCycle(root)));
            readRoots.forEach(root -> startTasks(READERS_PER_ROOT, generator -> generator.readLargePage(root)));
            CheckedRoot popularRoot = readRoots.get(random.nextInt(readRoots.size()));
            startTasks(4 * READERS_PER_ROOT, generator -> generator.readLargePage(popularRoot));
            startTasks(1, _ -> verifyExport(popularRoot));
            awaitTasksWithSmallPages();
        }
        startTasks(
                1,
                _ -> cluster.run("backup", backupDirectory.resolve("backup").toString())
                        .requireSuccess());
        writtenRoots.forEach(root -> startTasks(1, generator -> generator.putLargestBatch(root, 4)));
        awaitTasksWithSmallPages();
        System.out.println("Seed " + SEED + ": peak resident MiB " + verifyProcesses());

        for (ClusterFile.Node node : cluster.getFile().nodes()) {
            cluster.signalNode(node.id(), "KILL");
        }
        cluster.run("cluster", "start").requireSuccess();
        roots.forEach(root -> startTasks(1, generator -> generator.verifyAllDocuments(root)));
        awaitTasks();
    }

    private List<CheckedRoot> loadReadRoots() throws Exception {
        CheckedRoot tinyDocuments = createRoot(false);
        CheckedRoot largestDocuments = createRoot(true);
        CheckedRoot ranges = createRangeSplitRoot();
        CheckedRoot stripes = createStripedRoot();
        int stripeOperationCount = 4 << random.nextInt(8);
        startTasks(
                1,
                _ -> IntStream.range(0, 100)
                        .forEach(batch -> putEmptyObjects(
                                tinyDocuments, batch * Limits.MAX_BATCH_OPERATIONS, Limits.MAX_BATCH_OPERATIONS)));
        startTasks(1, generator -> generator.putLargestBatch(largestDocuments, 4));
        startTasks(1, generator -> generator.putLargestBatch(ranges, 128));
        startTasks(1, generator -> generator.putLargestBatch(stripes, stripeOperationCount));
        awaitTasks();
        return List.of(tinyDocuments, largestDocuments, ranges, stripes);
    }

    private void putEmptyObjects(CheckedRoot root, int firstId, int count) {
        Map<Integer, byte[]> documents = IntStream.range(firstId, firstId + count)
                .boxed()
                .collect(Collectors.toMap(id -> id, _ -> "{}".getBytes(UTF_8)));
        root.writeDocuments(apis.getLast(), documents, Operation::put);
    }

    private CheckedRoot createRoot(boolean hasLongestCoordinates) {
        roots.add(new CheckedRoot("roots/" + random.nextInt(1_000_000_000), hasLongestCoordinates));
        return roots.getLast();
    }

    private CheckedRoot createRangeSplitRoot() {
        CheckedRoot root = createRoot(random.nextBoolean());
        List<String> arguments = new ArrayList<>(List.of("split", root.getCollection()));
        for (int index = 1; index < PARTITION_COUNT; index++) {
            arguments.add("--at=" + (RequestGenerator.FIRST_ID + index * RequestGenerator.ID_COUNT / PARTITION_COUNT));
        }
        cluster.run(arguments.toArray(String[]::new)).requireSuccess();
        return root;
    }

    private CheckedRoot createStripedRoot() {
        CheckedRoot root = createRoot(random.nextBoolean());
        cluster.run("split", root.getCollection(), "--stripes=" + (2 << random.nextInt(4)))
                .requireSuccess();
        return root;
    }

    private void verifyExport(CheckedRoot root) {
        List<DocumentDigest> exported = new ArrayList<>();
        clients.getFirst()
                .export(
                        root.getRoot(),
                        document -> exported.add(DocumentDigest.of(document.getPath(), document.getJson())));
        assertThat(exported).isEqualTo(root.getExpectedDocuments());
    }

    private void startTasks(int count, Consumer<RequestGenerator> task) {
        for (int index = 0; index < count; index++) {
            RequestGenerator generator = new RequestGenerator(random.nextLong(), apis);
            tasks.add(executor.submit(() -> task.accept(generator)));
        }
    }

    /** Small pages share the connections of the large requests, and get no retry. */
    private void awaitTasksWithSmallPages() throws Exception {
        List<Future<?>> largeTasks = List.copyOf(tasks);
        List<Subring> subrings = List.of(Subring.of(CheckedRoot.COLLECTION));
        for (ArcstoreClient client : clients) {
            DocumentApi api = new DocumentApi.JavaApi(client);
            tasks.add(executor.submit(() -> {
                while (!largeTasks.stream().allMatch(Future::isDone)) {
                    smallRoot.verifySelections(subrings, api.readPage(smallRoot.getRoot(), subrings));
                    Thread.sleep(50);
                }
                return true;
            }));
        }
        awaitTasks();
    }

    private void awaitTasks() throws Exception {
        while (!tasks.stream().allMatch(Future::isDone)) {
            verifyProcesses();
            Thread.sleep(100);
        }
        verifyProcesses();
        for (Future<?> task : tasks) {
            task.get();
        }
        tasks.clear();
    }

    /** Fails if a node has exited or has ever exceeded its memory. Returns the peak resident MiB of each. */
    private List<Long> verifyProcesses() throws IOException {
        List<Long> peakMebibytes = new ArrayList<>();
        for (ClusterFile.Node node : cluster.getFile().nodes()) {
            Path statusFile = Path.of("/proc", String.valueOf(node.pid()), "status");
            Matcher peak = PEAK_RESIDENT_FIELD.matcher(Files.exists(statusFile) ? Files.readString(statusFile) : "");
            if (!peak.find()) {
                throw new AssertionError(
                        "seed " + SEED + ": node " + node.id() + " has exited: " + cluster.readLog(node.id()));
            }
            peakMebibytes.add(Long.parseLong(peak.group(1)) >> 10);
        }
        assertThat(peakMebibytes).as("seed %d: peak resident MiB", SEED).allMatch(peak -> peak < MEMORY_MEBIBYTES);
        return peakMebibytes;
    }
}
