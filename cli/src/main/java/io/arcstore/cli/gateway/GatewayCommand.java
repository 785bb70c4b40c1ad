package io.arcstore.cli.gateway;

import picocli.CommandLine.Command;

/** The parent of {@code gateway run}. */
@Command(
        name = "gateway",
        description = "Run the HTTP gateway.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = GatewayRunCommand.class)
public final class GatewayCommand {}
