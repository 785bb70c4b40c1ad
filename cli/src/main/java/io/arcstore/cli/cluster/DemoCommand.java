package io.arcstore.cli.cluster;

import io.arcstore.bench.BenchCommand;
import io.arcstore.bench.BenchSettings;
import io.arcstore.cli.console.Failures;
import io.arcstore.cli.console.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code arcstore demo}. Its cluster lives in a temporary directory, which is deleted also after an interrupt. */
@Command(
        name = "demo",
        description = "Start a temporary cluster, load a marketplace, serve pages under load, and stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODE_COUNT = 4;
    private static final int PAGES_PER_SECOND_PER_CORE = 100;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of five ports. Default: ${DEFAULT-VALUE}.")
    private int basePort = 7390;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Page reads per second. Default: 100 per core, at most 2000.")
    private int rate = PAGES_PER_SECOND_PER_CORE * Math.min(Runtime.getRuntime().availableProcessors(), 20);

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The length of the warm-up, and of the measurement. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 10;

    @Option(
            names = "--shoppers",
            paramLabel = "N",
            description = "The size of the marketplace. Default: ${DEFAULT-VALUE}.")
    private int shopperCount = 2000;

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "--rate=" + rate,
                "--duration=" + durationSeconds,
                "--warmup=" + durationSeconds,
                "--shoppers=" + shopperCount));
        try {
            BenchSettings.parse(arguments.toArray(String[]::new));
        } catch (IllegalArgumentException failure) {
            throw new ParameterException(command.commandLine(), failure.getMessage(), failure);
        }
        LocalClusterCommand.requireRange(
                command, "--base-port", basePort, 1, LocalClusterCommand.MAX_PORT - NODE_COUNT);
        Path directory = Files.createTempDirectory("arcstore-demo-");
        LocalCluster cluster = new LocalCluster(directory);
        // Within so short a run, the optimizing compilers would take more CPU time than they save.
        cluster.setJavaOptions("-XX:TieredStopAtLevel=1");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));

        System.err.println("Starting " + NODE_COUNT + " nodes on this machine, with 3 replicas of every document...");
        cluster.createCluster(NODE_COUNT, basePort, 1, new CreationOptions(), "512m");
        arguments.add("--directory=" + directory);
        if (output.printsJson()) {
            arguments.add("--json");
        }
        return new CommandLine(new BenchCommand()).execute(arguments.toArray(String[]::new));
    }

    private static void deleteCluster(LocalCluster cluster, Path directory) {
        cluster.stopLaunchedProcesses();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
            System.err.println(
                    "The demo cluster is stopped and deleted. 'arcstore cluster start' starts one that stays.");
        } catch (IOException failure) {
            System.err.println("arcstore: cannot delete " + directory + ": " + Failures.getMessage(failure));
        }
    }
}
