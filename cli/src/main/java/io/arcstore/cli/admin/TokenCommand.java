package io.arcstore.cli.admin;

import io.arcstore.cli.cluster.Polling;
import io.arcstore.cli.console.DurationText;
import io.arcstore.cli.console.Table;
import io.arcstore.cli.security.Secrets;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.client.options.PrivateFiles;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arcstore token}. */
@Command(
        name = "token",
        description = "Create, list and revoke access tokens.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {TokenCommand.CreateToken.class, TokenCommand.ListTokens.class, TokenCommand.RevokeToken.class})
public final class TokenCommand {
    /** What the three commands share. */
    abstract static class Subcommand extends AdminCommand {
        private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(5);

        final List<AccessToken> fetchTokens(ArcstoreClient client) {
            // Any other token gets a topology without tokens, which would look like an empty list.
            client.resolveTokenAsync(getToken(), 0).join().requireRole(Role.ADMIN);
            return ControllerCalls.fetchLatestTopology(client).getCluster().tokens().stream()
                    .filter(token -> !token.isRevoked())
                    .toList();
        }

        /** Waits until the reachable nodes have stored {@code epoch}, and returns the nodes that have not confirmed it. */
        static List<String> awaitEpoch(ArcstoreClient client, long epoch) {
            List<NodeReport> pending = new ArrayList<>();
            Polling.waitUntil(PROPAGATION_TIMEOUT, () -> {
                pending.clear();
                client.getStatus().nodes().stream()
                        .filter(node -> node.status() == null
                                || node.getEpoch() < epoch
                                || node.status().hasUnflushedTokens())
                        .forEach(pending::add);
                return pending.stream().noneMatch(NodeReport::isReachable);
            });
            return pending.stream().map(node -> node.member().id()).toList();
        }
    }

    @Command(name = "create", description = "Create a token and print it. The cluster keeps only its digest.")
    static final class CreateToken extends Subcommand {
        private static final Path STANDARD_OUTPUT = Path.of("/proc/self/fd/1");
        private static final Duration MAX_LIFETIME = Duration.ofDays(36_500);

        @Parameters(paramLabel = "NAME", description = "The name under which the token is listed and revoked.")
        private String name = "";

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "metrics, read, write or admin; each includes those before it.")
        private Role role = Role.READ;

        @Option(
                names = "--prefix",
                paramLabel = "COORDINATE",
                description = "Limit the token to this subtree. May be repeated.")
        private List<String> prefixes = new ArrayList<>();

        @Option(
                names = "--output",
                paramLabel = "FILE",
                description = "Write the token to FILE, which only its owner can read, instead of printing it.")
        private @Nullable Path outputFile;

        @Option(
                names = "--expires-in",
                paramLabel = "DURATION",
                converter = DurationText.class,
                description = "Refuse the token after this time, such as 12h or 90d. Default: never.")
        private @Nullable Duration lifetime;

        private @Nullable AccessToken createdToken;

        @Override
        int runCommand(ArcstoreClient client) throws IOException {
            if (lifetime != null && (lifetime.isZero() || lifetime.compareTo(MAX_LIFETIME) > 0)) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "--expires-in is " + DurationText.formatDuration(lifetime) + "; expected 1s to "
                                + DurationText.formatDuration(MAX_LIFETIME));
            }
            try {
                if (outputFile == null) {
                    printToken(client);
                } else {
                    writeToken(client, outputFile);
                }
            } catch (IOException | UncheckedIOException failure) {
                if (createdToken != null && isInOutputFile(createdToken)) {
                    System.err.println("Token '" + name + "' is valid, and is in " + outputFile + ".");
                } else if (createdToken != null) {
                    System.err.println("Revoking token '" + name + "', because the output failed.");
                    ControllerCalls.call(
                            client,
                            new ControllerRequest.RevokeToken(createdToken.digest()),
                            ControllerResponse.Committed.class);
                }
                throw failure;
            }
            return ExitCode.OK;
        }

        private boolean isInOutputFile(AccessToken token) {
            try {
                return outputFile != null
                        && TokenText.computeDigest(Files.readString(outputFile).strip())
                                .equals(token.digest());
            } catch (IOException _) {
                return false;
            }
        }

        private void printToken(ArcstoreClient client) throws IOException {
            // The shell creates the target of a redirection with its own umask.
            if (Files.isRegularFile(STANDARD_OUTPUT)) {
                // The link has the access mode of descriptor 1. If that was closed, the JVM has reused it for a file of
                // its own.
                if (!Files.getPosixFilePermissions(STANDARD_OUTPUT, LinkOption.NOFOLLOW_LINKS)
                        .contains(PosixFilePermission.OWNER_WRITE)) {
                    throw new IOException("standard output is not open for writing");
                }
                PrivateFiles.restrictFile(STANDARD_OUTPUT);
            }
            String text = createToken(client);
            output.printResult(json -> json.addString("name", name).addString("token", text), () -> text);
        }

        /** Opens the file first, so that an unwritable one leaves no token behind. */
        private void writeToken(ArcstoreClient client, Path file) throws IOException {
            PrivateFiles.requireReplaceable(file);
            PrivateFiles.replaceFile(
                    file, stream -> stream.write((createToken(client) + "\n").getBytes(StandardCharsets.UTF_8)));
            output.printResult(
                    json -> json.addString("name", name).addString("output", file.toString()),
                    () -> "Token '" + name + "' is in " + file + ".");
        }

        private String createToken(ArcstoreClient client) {
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            String secret = TokenText.bindToCluster(Secrets.generateSecret(), topology.getClusterId());
            long nowMillis = Instant.now().truncatedTo(ChronoUnit.SECONDS).toEpochMilli();
            AccessToken token = new AccessToken(
                    name,
                    TokenText.computeDigest(secret),
                    role,
                    prefixes.stream().map(Coordinate::parseStrictly).toList(),
                    /* isRevoked= */ false,
                    topology.isEnabled(Feature.TOKEN_EXPIRY) ? nowMillis : AccessToken.NO_TIME,
                    lifetime == null ? AccessToken.NO_TIME : nowMillis + lifetime.toMillis());
            long epoch = ControllerCalls.callAtLatestEpoch(
                            client,
                            latestEpoch -> new ControllerRequest.CreateToken(token, latestEpoch),
                            ControllerResponse.Committed.class)
                    .epoch();
            createdToken = token;
            awaitEpoch(client, epoch);
            return TokenText.formatToken(epoch, secret);
        }
    }

    @Command(name = "list", description = "List the tokens that are not revoked, except the root token.")
    static final class ListTokens extends Subcommand {
        @Override
        int runCommand(ArcstoreClient client) throws IOException {
            List<AccessToken> tokens = fetchTokens(client);
            Table table = new Table("NAME", "ROLE", "PREFIXES", "CREATED", "EXPIRES");
            long nowMillis = System.currentTimeMillis();
            tokens.forEach(token -> table.addRow(
                    token.name(),
                    token.role().getName(),
                    token.prefixes().isEmpty() ? "all" : token.prefixes(),
                    Objects.requireNonNullElse(formatTime(token.createdAtMillis()), "unknown"),
                    Objects.requireNonNullElse(formatTime(token.expiresAtMillis()), "never")
                            + (token.isExpired(nowMillis) ? " (expired)" : "")));
            output.printResult(
                    json -> json.addObjects(
                            "tokens",
                            tokens,
                            token -> json.addString("name", token.name())
                                    .addString("role", token.role().getName())
                                    .addStrings(
                                            "prefixes",
                                            token.prefixes().stream()
                                                    .map(Coordinate::toString)
                                                    .toList())
                                    .addString("created_at", formatTime(token.createdAtMillis()))
                                    .addString("expires_at", formatTime(token.expiresAtMillis()))
                                    .addBoolean("expired", token.isExpired(nowMillis))),
                    table::toString);
            return ExitCode.OK;
        }

        private static @Nullable String formatTime(long timeMillis) {
            return timeMillis == AccessToken.NO_TIME
                    ? null
                    : Instant.ofEpochMilli(timeMillis).toString();
        }
    }

    @Command(name = "revoke", description = "Revoke a token, also on the connections that are open.")
    static final class RevokeToken extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The name of the token.")
        private String name = "";

        @Override
        int runCommand(ArcstoreClient client) throws IOException {
            AccessToken token = fetchTokens(client).stream()
                    .filter(other -> other.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new ArcstoreException(
                            ErrorCode.NOT_FOUND, "no token that 'arcstore token list' shows is named '" + name + "'"));
            if (token.digest().equals(TokenText.computeDigest(getToken()))) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "token '" + name + "' cannot confirm its own revocation; use another admin token");
            }
            long epoch = ControllerCalls.call(
                            client,
                            new ControllerRequest.RevokeToken(token.digest()),
                            ControllerResponse.Committed.class)
                    .epoch();
            List<String> pending = awaitEpoch(client, epoch);
            output.printResult(
                    json -> json.addLong("epoch", epoch).addStrings("unconfirmed_nodes", pending),
                    () -> "Token '" + name + "' is revoked from epoch " + epoch + "."
                            + (pending.isEmpty()
                                    ? ""
                                    : " These nodes have not confirmed that epoch: " + String.join(", ", pending)));
            return ExitCode.OK;
        }
    }
}
