package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code split}. */
@Command(
        name = "split",
        description = {
            "Split a root ahead of a peak. Large and hot roots also split by themselves.",
            "The pieces then move to different nodes. A split cannot be undone."
        })
public final class SplitCommand extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Parameters(paramLabel = "COORDINATE", description = "A collection such as sellers/7/orders; for --pieces, a root.")
    private String coordinate = "";

    @ArgGroup
    private LayoutOptions layout = new LayoutOptions();

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 120;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        Deadline deadline = Deadline.afterSeconds(timeoutSeconds);
        Coordinate parsed = Coordinate.parse(coordinate);
        RootDepths rootDepths = client.fetchTopology().getSettings().rootDepths();
        Coordinate root = rootDepths.getRoot(parsed);
        awaitSplit(client, layout.toLayout(root.equals(parsed)), deadline);
        Topology topology = ControllerCalls.fetchLatestTopology(client, deadline);
        int arcCount = topology.countArcs(PositionCodec.encode(root, rootDepths));
        output.printResult(
                json -> json.addLong("epoch", topology.getEpoch())
                        .addString("root", root.toString())
                        .addLong("arc_count", arcCount),
                () -> root + " has " + arcCount + " pieces in epoch " + topology.getEpoch()
                        + "; 'arcstore locate' lists them.");
        return 0;
    }

    private void awaitSplit(ArcstoreClient client, ControllerRequest.SplitLayout splitLayout, Deadline deadline)
            throws InterruptedException {
        while (!ControllerCalls.callAtLatestEpoch(
                        client,
                        epoch -> new ControllerRequest.SplitRoot(coordinate, splitLayout, epoch),
                        ControllerResponse.SplitProgress.class,
                        deadline)
                .isComplete()) {
            if (deadline.isExpired()) {
                throw new ArcstoreException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the split of " + coordinate + " is incomplete after " + timeoutSeconds
                                + " s, because an arc is moving or has no leader; run the command again to continue");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static final class LayoutOptions {
        private static final int DEFAULT_COUNT = 4;

        @Option(
                names = "--stripes",
                paramLabel = "N",
                description =
                        "Spread new children with increasing ids over N arcs. The default for a collection, with 4.")
        private @Nullable Integer stripeCount;

        @Option(
                names = "--pieces",
                paramLabel = "N",
                description =
                        "Cut the stored documents into N equal ranges, for random ids. The default for a root, with 4.")
        private @Nullable Integer partitionCount;

        @Option(names = "--at", paramLabel = "CHILD", description = "Start a range at this child. Repeatable.")
        private @Nullable List<String> children;

        ControllerRequest.SplitLayout toLayout(boolean isRoot) {
            if (children != null) {
                return new ControllerRequest.Boundaries(children);
            }
            return partitionCount != null || (stripeCount == null && isRoot)
                    ? new ControllerRequest.EqualPartitions(Objects.requireNonNullElse(partitionCount, DEFAULT_COUNT))
                    : new ControllerRequest.Stripes(Objects.requireNonNullElse(stripeCount, DEFAULT_COUNT));
        }
    }
}
