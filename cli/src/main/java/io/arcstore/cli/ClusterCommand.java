package io.arcstore.cli;

import io.arcstore.cli.admin.FinalizeUpgradeCommand;
import io.arcstore.cli.admin.RebuildCommand;
import io.arcstore.cli.admin.RecoverCommand;
import io.arcstore.cli.admin.ScrubCommand;
import io.arcstore.cli.admin.SettingsCommand;
import io.arcstore.cli.admin.WaitCommand;
import io.arcstore.cli.cluster.ClusterAddCommand;
import io.arcstore.cli.cluster.ClusterInitCommand;
import io.arcstore.cli.cluster.ClusterStartCommand;
import io.arcstore.cli.cluster.ClusterStartNodeCommand;
import io.arcstore.cli.cluster.ClusterStopCommand;
import picocli.CommandLine.Command;

/** The parent of the commands for a whole cluster. */
@Command(
        name = "cluster",
        description = "Create, grow and stop a cluster.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {
            ClusterStartCommand.class,
            ClusterAddCommand.class,
            ClusterStartNodeCommand.class,
            ClusterStopCommand.class,
            ClusterInitCommand.class,
            WaitCommand.class,
            SettingsCommand.class,
            FinalizeUpgradeCommand.class,
            ScrubCommand.class,
            RebuildCommand.class,
            RecoverCommand.class
        })
public final class ClusterCommand {}
