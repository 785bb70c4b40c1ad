package io.arcstore.cli.cluster;

import picocli.CommandLine.Command;

/** The parent of the commands for single nodes. */
@Command(
        name = "node",
        description = "Run a node, or change its membership.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {NodeRunCommand.class})
public final class NodeCommand {}
