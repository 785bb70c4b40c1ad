package io.arcstore.cli.admin;

import io.arcstore.cli.console.DurationText;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Role;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arcstore archive}. */
@Command(
        name = "archive",
        description = "Start, inspect and stop the continuous backup.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {
            ArchiveCommand.StartArchive.class,
            ArchiveCommand.ShowStatus.class,
            ArchiveCommand.StopArchive.class
        })
public final class ArchiveCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** What the subcommands share. */
    abstract static class Subcommand extends AdminCommand {
        @Override
        final int runCommand(ArcstoreClient client) throws IOException, InterruptedException {
            // Any other token gets a topology without the archive, which would look like a stopped one.
            client.resolveTokenAsync(getToken(), 0).join().requireRole(Role.ADMIN);
            return runAsAdministrator(client);
        }

        abstract int runAsAdministrator(ArcstoreClient client) throws IOException, InterruptedException;
    }

    @Command(
            name = "start",
            description = "Start writing an archive, and return once a restore is possible."
                    + " With the URL of the current archive, replace its credentials and durations.")
    static final class StartArchive extends Subcommand {
        private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
        private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(90);

        /** The command ends if every status of this time has a failure. */
        private static final Duration FAILURE_TIMEOUT = Duration.ofMinutes(2);

        @Parameters(
                paramLabel = "URL",
                description =
                        "file:///DIRECTORY, which all nodes share, or s3://BUCKET/PREFIX. S3 takes"
                                + " AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL from the environment.")
        private String url = "";

        @Mixin
        private final ArchiveLocationOptions locationOptions = new ArchiveLocationOptions();

        @Option(
                names = "--retention",
                paramLabel = "DURATION",
                converter = DurationText.class,
                description = "How far back a restore must reach, such as 30d. Default: that of the archive, or 7d.")
        private @Nullable Duration retention;

        @Option(
                names = "--max-lag",
                paramLabel = "DURATION",
                converter = DurationText.class,
                description = "How long the nodes keep changes for the archive. After a longer outage of the"
                        + " destination it starts a new base. Default: 2h, or the current value.")
        private @Nullable Duration maxLag;

        @Override
        int runAsAdministrator(ArcstoreClient client) throws IOException, InterruptedException {
            ArchiveLocation location = locationOptions.readLocation(url);
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            ArchiveSettings current = topology.getCluster().getChangeConsumers().archive();
            if (current != null) {
                current.requireUrl(location.url());
            }
            // A refused duration must not leave an archive behind.
            defineSettings(location, current, new ArchiveResponse.Destination(0, 0))
                    .checkLimits();
            ArchiveSettings settings = defineSettings(location, current, checkDestination(client, topology, location));
            ControllerCalls.callAtLatestEpoch(
                    client,
                    epoch -> new ControllerRequest.StartArchive(settings, epoch),
                    ControllerResponse.Committed.class);
            ArchiveStatus status = waitUntilRestorable(client);
            output.printResult(status::writeFields, status::formatText);
            return ExitCode.OK;
        }

        private ArchiveSettings defineSettings(
                ArchiveLocation location, @Nullable ArchiveSettings current, ArchiveResponse.Destination destination) {
            long retentionSeconds = current != null ? current.retentionSeconds() : destination.retentionSeconds();
            if (retention != null) {
                retentionSeconds = retention.toSeconds();
            } else if (retentionSeconds == 0) {
                retentionSeconds = ArchiveSettings.DEFAULT_RETENTION_SECONDS;
            }
            long maxLagSeconds = current != null ? current.maxLagSeconds() : ArchiveSettings.DEFAULT_MAX_LAG_SECONDS;
            return ArchiveSettings.define(
                    location,
                    destination.archiveId(),
                    retentionSeconds,
                    maxLag == null ? maxLagSeconds : maxLag.toSeconds());
        }

        /** Returns once every node that answers has written to the same archive. */
        private static ArchiveResponse.Destination checkDestination(
                ArcstoreClient client, Topology topology, ArchiveLocation location) {
            List<String> nodeIds = listAnsweringNodes(client, topology);
            ArchiveResponse.Destination destination = client.callNode(
                            nodeIds.getFirst(), new ArchiveRequest.CheckDestination(location, true), CHECK_TIMEOUT)
                    .requireType(ArchiveResponse.Destination.class);
            List<String> otherIds = nodeIds.subList(1, nodeIds.size());
            List<Response> responses =
                    callNodes(client, otherIds, new ArchiveRequest.CheckDestination(location, false), CHECK_TIMEOUT);
            for (int index = 0; index < responses.size(); index++) {
                Response response = responses.get(index);
                if ((response instanceof Response.ErrorResponse error && error.code() == ErrorCode.NOT_FOUND)
                        || response.requireType(ArchiveResponse.Destination.class)
                                        .archiveId()
                                != destination.archiveId()) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            "nodes " + nodeIds.getFirst() + " and " + otherIds.get(index) + " do not share "
                                    + location);
                }
            }
            return destination;
        }

        private static List<String> listAnsweringNodes(ArcstoreClient client, Topology topology) {
            List<String> nodeIds =
                    topology.getCluster().members().stream().map(Member::id).toList();
            List<Response> responses =
                    callNodes(client, nodeIds, new Request.GetTopology(topology.getEpoch()), PING_TIMEOUT);
            List<String> answeringIds = IntStream.range(0, nodeIds.size())
                    .filter(index -> responses.get(index) instanceof Response.TopologyResult)
                    .mapToObj(nodeIds::get)
                    .toList();
            if (answeringIds.isEmpty()) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, "no node answers");
            }
            return answeringIds;
        }

        private static List<Response> callNodes(
                ArcstoreClient client, List<String> nodeIds, Request request, Duration timeout) {
            return nodeIds.stream().map(nodeId -> client.callNodeAsync(nodeId, request, timeout)).toList().stream()
                    .map(CompletableFuture::join)
                    .toList();
        }

        private static ArchiveStatus waitUntilRestorable(ArcstoreClient client) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + FAILURE_TIMEOUT.toNanos();
            while (true) {
                ArchiveStatus status = ArchiveStatus.fetchStatus(client);
                if (status.isRestorable()) {
                    return status;
                } else if (status.settings() == null) {
                    throw new ArcstoreException(ErrorCode.CONDITION_FAILED, "the archive was stopped meanwhile");
                } else if (status.findFailure() == null) {
                    deadlineNanos = System.nanoTime() + FAILURE_TIMEOUT.toNanos();
                } else if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new ArcstoreException(
                            ErrorCode.UNAVAILABLE,
                            "the archive is started and the nodes keep trying, but no restore is possible yet: "
                                    + status.findFailure());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    @Command(name = "status", description = "Show which moments the archive can restore, its lag and any failure.")
    static final class ShowStatus extends Subcommand {
        @Override
        int runAsAdministrator(ArcstoreClient client) {
            ArchiveStatus status = ArchiveStatus.fetchStatus(client);
            output.printResult(status::writeFields, status::formatText);
            return ExitCode.OK;
        }
    }

    @Command(
            name = "stop",
            description = "Wait up to 30 s for the latest changes, then stop writing the archive. Its objects stay.")
    static final class StopArchive extends Subcommand {
        private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

        @Override
        int runAsAdministrator(ArcstoreClient client) throws InterruptedException {
            long nowSecond = Instant.now().getEpochSecond();
            long startNanos = System.nanoTime();
            ArchiveStatus status = ArchiveStatus.fetchStatus(client);
            ArchiveSettings settings = status.settings();
            if (settings == null) {
                output.printResult(status::writeFields, status::formatText);
                return ExitCode.OK;
            }
            // Commit times can be ahead of this clock, which only makes the present moment restorable.
            boolean isCaughtUp = false;
            while ((!isCaughtUp || status.getEndSecond() <= nowSecond)
                    && System.nanoTime() - startNanos < CATCH_UP_TIMEOUT.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
                long elapsedNanos = System.nanoTime() - startNanos;
                status = ArchiveStatus.fetchStatus(client);
                isCaughtUp |= status.hasChangesUpTo(elapsedNanos);
            }
            long epoch = ControllerCalls.call(
                            client,
                            new ControllerRequest.StopArchive(settings.createdEpoch()),
                            ControllerResponse.Committed.class)
                    .epoch();
            TokenCommand.Subcommand.awaitEpoch(client, epoch);
            String lastTime = status.findLastTime();
            boolean isComplete = isCaughtUp;
            output.printResult(
                    json -> json.addString("state", "stopped")
                            .addString("url", settings.location().url())
                            .addString("restorable_to", lastTime)
                            .addBoolean("has_latest_changes", isComplete),
                    () -> "The archive at " + settings.location() + " is stopped."
                            + (lastTime == null ? "" : " It restores moments up to " + lastTime + ".")
                            + (isComplete ? "" : " It lacks the latest changes."));
            return ExitCode.OK;
        }
    }
}
