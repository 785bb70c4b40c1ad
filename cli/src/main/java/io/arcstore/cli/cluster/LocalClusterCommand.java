package io.arcstore.cli.cluster;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.cli.console.Table;
import io.arcstore.client.options.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that manages the processes of a local cluster. */
abstract class LocalClusterCommand implements Callable<Integer> {
    static final int MAX_NODE_COUNT = 1000;
    static final int MAX_PORT = 65_535;

    @Mixin
    final OutputOptions output = new OutputOptions();

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "The directory of the local cluster. Default: ${DEFAULT-VALUE}.")
    Path directory = ClusterFile.DEFAULT_DIRECTORY;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    static void requireRange(CommandSpec command, String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new ParameterException(
                    command.commandLine(), option + " is " + value + "; expected " + minimum + " to " + maximum);
        }
    }

    final void printNodes(ClusterFile file, List<ClusterFile.Node> nodes, String summary) {
        Table table = new Table("NODE", "ADDRESS", "ZONE", "PID");
        nodes.forEach(node -> table.addRow(node.id(), node.address(), node.zone(), node.pid()));
        output.printResult(
                writer -> writer.addString("gateway", file.gateway())
                        .addStrings("seeds", file.seeds())
                        .addObjects("nodes", nodes, node -> node.writeFields(writer)),
                () -> table + "\n" + summary);
    }
}
