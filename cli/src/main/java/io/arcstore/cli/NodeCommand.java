package io.arcstore.cli;

import io.arcstore.cli.admin.CheckStopCommand;
import io.arcstore.cli.admin.MemberChangeCommand;
import io.arcstore.cli.cluster.NodeRunCommand;
import picocli.CommandLine.Command;

/** The parent of the commands for single nodes. */
@Command(
        name = "node",
        description = "Run a node, or change its membership.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {
            NodeRunCommand.class,
            MemberChangeCommand.Remove.class,
            MemberChangeCommand.Replace.class,
            MemberChangeCommand.SetWeight.class,
            CheckStopCommand.class
        })
public final class NodeCommand {}
