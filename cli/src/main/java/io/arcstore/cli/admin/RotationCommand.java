package io.arcstore.cli.admin;

import io.arcstore.cli.cluster.LocalCluster;
import io.arcstore.cli.cluster.Polling;
import io.arcstore.cli.console.OutputOptions;
import io.arcstore.cli.security.CertificateAuthority;
import io.arcstore.cli.security.Rotation;
import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Response;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that compare the directory of an authority with what the nodes have loaded. */
abstract class RotationCommand implements Callable<Integer> {
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    final OutputOptions output = new OutputOptions();

    @ArgGroup
    ClusterSelection cluster = new ClusterSelection();

    @Option(
            names = "--skip-nodes",
            split = ",",
            paramLabel = "ID",
            description = "Do not wait for these nodes. They can rejoin only with the current files.")
    List<String> skippedNodeIds = new ArrayList<>();

    static final class ClusterSelection {
        @ArgGroup(exclusive = false)
        @Nullable
        RemoteCluster remote;

        @Option(
                names = "--directory",
                paramLabel = "D",
                description = "A local cluster that was started with --tls. Default: .arcstore.")
        Path localDirectory = ClusterFile.DEFAULT_DIRECTORY;
    }

    static final class RemoteCluster {
        @Option(names = "--output", required = true, paramLabel = "D", description = "The directory of the authority.")
        Path authorityDirectory = Path.of("");

        @Option(
                names = "--seeds",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                description = "The addresses of some nodes.")
        List<String> seeds = new ArrayList<>();
    }

    final Path getAuthorityDirectory() throws IOException {
        if (cluster.remote == null && ClusterFile.exists(cluster.localDirectory)) {
            ClusterFile.load(cluster.localDirectory).requireOwnNodes(cluster.localDirectory);
        }
        Path directory = cluster.remote != null
                ? cluster.remote.authorityDirectory
                : cluster.localDirectory.resolve(ClusterFile.CERTIFICATES_DIRECTORY);
        if (!Files.isDirectory(directory)) {
            throw new IOException(
                    "found no authority in " + directory + "; pass --output and --seeds, or a local cluster with TLS");
        }
        return directory;
    }

    /** Returns the number of nodes checked, or throws unless each has loaded its current directory. */
    final int requireLoadedFiles() throws IOException {
        Path directory = getAuthorityDirectory();
        CertificateAuthority authority = CertificateAuthority.open(directory);
        String expected = authority.computeFingerprint();
        List<String> seeds = cluster.remote != null
                ? cluster.remote.seeds
                : ClusterFile.load(cluster.localDirectory).seeds();
        try (ArcstoreClient client = ArcstoreClient.connect(
                ClientOptions.of(seeds, authority.readRootTokens().getFirst())
                        .withCaFile(directory.resolve(ServerTls.CA_FILE)))) {
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            skippedNodeIds.forEach(topology::getMember);
            List<String> nodeIds = topology.getCluster().members().stream()
                    .map(Member::id)
                    .filter(id -> !skippedNodeIds.contains(id))
                    .toList();
            Map<String, Optional<String>> serialNumbers = new HashMap<>();
            for (String id : nodeIds) {
                serialNumbers.put(
                        id,
                        authority.findSerialNumber(
                                Addresses.parseAddress(topology.getMember(id).address())
                                        .getHostString()));
            }
            List<String> pendingIds = new ArrayList<>(nodeIds);
            boolean isLoaded = Polling.waitUntil(LOAD_TIMEOUT, () -> {
                Map<String, CompletableFuture<Response>> responses = pendingIds.stream()
                        .collect(Collectors.toMap(
                                id -> id,
                                id -> client.callNodeAsync(id, new CredentialRequest.GetFingerprint(), CALL_TIMEOUT)));
                pendingIds.removeIf(id ->
                        Objects.requireNonNull(responses.get(id)).join()
                                        instanceof CredentialResponse.Fingerprint loaded
                                && loaded.value().equals(expected)
                                && (loaded.serialNumber() == null
                                        || Objects.requireNonNull(serialNumbers.get(id)).stream()
                                                .allMatch(issued -> issued.equals(loaded.serialNumber()))));
                return pendingIds.isEmpty();
            });
            if (!isLoaded) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "these nodes are unreachable, or have not loaded their directories from " + directory + ": "
                                + String.join(", ", pendingIds));
            }
            return nodeIds.size();
        }
    }

    @Command(
            name = "check",
            description = "Succeed if every node has loaded its current certificate, authorities and root tokens.")
    static final class Check extends RotationCommand {
        @Override
        public Integer call() throws IOException {
            int nodeCount = requireLoadedFiles();
            Rotation.Step step = new Rotation(getAuthorityDirectory()).findStep();
            output.printResult(
                    json -> json.addLong("node_count", nodeCount).addString("step", Objects.toString(step, null)),
                    () -> "Every node " + (skippedNodeIds.isEmpty() ? "" : "that is not skipped ")
                            + "has loaded the current credentials. "
                            + (step == null
                                    ? "No rotation is in progress."
                                    : "A rotation is at the step '" + step + "'."));
            return ExitCode.OK;
        }
    }

    @Command(
            name = "rotate",
            description = "Take one step of replacing the root token and the authority, while the cluster serves.",
            footer = "%nA step is refused until every node has loaded the one before it. Repeating a step is safe.")
    static final class Rotate extends RotationCommand {
        @Parameters(paramLabel = "STEP", description = "add, then switch, then retire.")
        private Rotation.Step step = Rotation.Step.ADD;

        @Option(names = "--token-only", description = "With add: keep the authority.")
        private boolean isTokenOnly;

        @Override
        public Integer call() throws IOException {
            Path directory = getAuthorityDirectory();
            Rotation rotation = new Rotation(directory);
            prepareStep(rotation);
            rotation.writeFiles(step);
            if (cluster.remote == null) {
                LocalCluster.replaceToken(
                        cluster.localDirectory,
                        CertificateAuthority.open(directory).readRootTokens().getFirst());
            }
            output.printResult(json -> json.addString("step", step.toString()), () -> describeNextAction(directory));
            return ExitCode.OK;
        }

        private void prepareStep(Rotation rotation) throws IOException {
            Rotation.Step current = rotation.findStep();
            if (step == Rotation.Step.ADD && current == step && rotation.isTokenOnly() != isTokenOnly) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        "the rotation in progress was started " + (isTokenOnly ? "without" : "with")
                                + " --token-only; complete it with switch and retire, then start another");
            }
            if (step == current || (step == Rotation.Step.RETIRE && rotation.isCompleted())) {
                return;
            }
            if (current != step.findPrevious()) {
                throw new ArcstoreException(
                        ErrorCode.CONDITION_FAILED,
                        (current == null ? "no rotation is in progress" : "the last step was '" + current + "'")
                                + "; the steps are add, switch and retire, in that order");
            }
            if (current == null) {
                rotation.generateCredentials(isTokenOnly);
            } else {
                rotation.writeFiles(current);
                requireLoadedFiles();
            }
        }

        private String describeNextAction(Path directory) {
            String copying =
                    cluster.remote == null ? "" : "Copy each host's directory from " + directory + " to that host. ";
            Path caFile = directory.resolve(ServerTls.CA_FILE);
            return copying
                    + switch (step) {
                        case ADD -> "Give " + caFile + " to every client, then run the step 'switch'.";
                        case SWITCH ->
                            "Give " + directory.resolve(CertificateAuthority.TOKEN_FILE)
                                    + " to every user of the root token, then run the step 'retire'.";
                        case RETIRE ->
                            "Give " + caFile + " to every client, then confirm with 'arcstore certificates check'.";
                    };
        }
    }
}
