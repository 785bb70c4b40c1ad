package io.arcstore.cli.cluster;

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
            ClusterInitCommand.class
        })
public final class ClusterCommand {}
