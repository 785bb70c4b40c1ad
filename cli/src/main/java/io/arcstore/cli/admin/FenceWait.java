package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import java.util.List;
import picocli.CommandLine.Option;

/** A picocli mixin that waits until the arcs have committed the fences of a drain or a resume. */
final class FenceWait {
    private static final int MAX_LISTED_ARCS = 10;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for the arcs. The order stays in force afterwards. Default: 60.")
    private int timeoutSeconds = 60;

    Deadline createDeadline() {
        return Deadline.afterSeconds(timeoutSeconds);
    }

    /**
     * Returns the progress once no fence is pending. Throws if the opposite command overtakes this one.
     *
     * @param drainedNodeIds empty for a resume
     */
    FenceProgress waitForFences(
            ArcstoreClient client, FenceProgress first, List<String> drainedNodeIds, Deadline deadline) {
        boolean isDrain = !drainedNodeIds.isEmpty();
        FenceProgress progress = first;
        while (progress.isInForce(drainedNodeIds)) {
            List<Long> pendingArcIds = progress.pendingArcIds();
            if (pendingArcIds.isEmpty()) {
                return progress;
            }
            String pendingText =
                    pendingArcIds.size() + " arcs have not committed the " + (isDrain ? "drain" : "resume");
            if (deadline.isExpired()) {
                throw new ArcstoreException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        pendingText + " after " + timeoutSeconds + " s, among them "
                                + pendingArcIds.stream().limit(MAX_LISTED_ARCS).toList()
                                + "; each does so once it has a majority, and repeating the command waits again");
            }
            System.err.println(pendingText + " yet");
            progress = ControllerCalls.call(
                    client, new ControllerRequest.AwaitFences(progress.epoch()), FenceProgress.class, deadline);
        }
        throw new ArcstoreException(
                ErrorCode.CONDITION_FAILED,
                "a concurrent " + (isDrain ? "resume" : "drain") + " took effect by epoch " + progress.epoch());
    }
}
