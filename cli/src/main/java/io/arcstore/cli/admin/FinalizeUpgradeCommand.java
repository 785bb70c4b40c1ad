package io.arcstore.cli.admin;

import io.arcstore.cli.cluster.TargetRelease;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Release;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cluster finalize-upgrade}. */
@Command(
        name = "finalize-upgrade",
        description =
                "Enable the formats of this release, once every node runs it. Afterwards no node can be rolled back.")
public final class FinalizeUpgradeCommand extends AdminCommand {
    @Override
    int runCommand(ArcstoreClient client) {
        Release release = TargetRelease.get();
        long epoch = ControllerCalls.callAtLatestEpoch(
                        client,
                        latestEpoch -> new ControllerRequest.FinalizeUpgrade(release, latestEpoch),
                        ControllerResponse.Committed.class)
                .epoch();
        output.printResult(
                json -> json.addLong("epoch", epoch).addString("version", release.version()),
                () -> "The upgrade to release " + release.version() + " is finalized in epoch " + epoch + ".");
        return ExitCode.OK;
    }
}
