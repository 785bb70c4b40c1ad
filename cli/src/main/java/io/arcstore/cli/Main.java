package io.arcstore.cli;

import io.arcstore.bench.BenchCommand;
import io.arcstore.cli.admin.ArchiveCommand;
import io.arcstore.cli.admin.CertificatesCommand;
import io.arcstore.cli.admin.DrainCommand;
import io.arcstore.cli.admin.FeedCommand;
import io.arcstore.cli.admin.IndexCommand;
import io.arcstore.cli.admin.MaintenanceCommand;
import io.arcstore.cli.admin.ResumeCommand;
import io.arcstore.cli.admin.SplitCommand;
import io.arcstore.cli.admin.TokenCommand;
import io.arcstore.cli.cluster.DemoCommand;
import io.arcstore.cli.cluster.DevCommand;
import io.arcstore.cli.console.Failures;
import io.arcstore.cli.console.OutputOptions;
import io.arcstore.cli.data.BackupCommand;
import io.arcstore.cli.data.BatchCommand;
import io.arcstore.cli.data.DeleteCommand;
import io.arcstore.cli.data.ExportCommand;
import io.arcstore.cli.data.GetCommand;
import io.arcstore.cli.data.GetManyCommand;
import io.arcstore.cli.data.ImportCommand;
import io.arcstore.cli.data.IncrementCommand;
import io.arcstore.cli.data.LocateCommand;
import io.arcstore.cli.data.PatchCommand;
import io.arcstore.cli.data.PutCommand;
import io.arcstore.cli.data.QueryCommand;
import io.arcstore.cli.data.ReadCommand;
import io.arcstore.cli.data.RestoreCommand;
import io.arcstore.cli.data.SavedCommand;
import io.arcstore.cli.data.ScanCommand;
import io.arcstore.cli.data.StatusCommand;
import io.arcstore.cli.data.TransactionCommand;
import io.arcstore.cli.gateway.GatewayCommand;
import java.io.PrintWriter;
import java.security.Security;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Entry point of the {@code arcstore} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "arcstore",
        description = "A distributed JSON document store.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true)
public final class Main {
    /** The top-level commands, in the order of the help text. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            DevCommand.class,
            ClusterCommand.class,
            PutCommand.class,
            GetCommand.class,
            GetManyCommand.class,
            PatchCommand.class,
            IncrementCommand.class,
            BatchCommand.class,
            TransactionCommand.class,
            DeleteCommand.class,
            ReadCommand.class,
            ScanCommand.class,
            QueryCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            IndexCommand.class,
            FeedCommand.class,
            StatusCommand.class,
            LocateCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            MaintenanceCommand.class,
            DrainCommand.class,
            ResumeCommand.class,
            SplitCommand.class,
            ArchiveCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SavedCommand.class,
            TokenCommand.class,
            CertificatesCommand.class,
            BenchCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // By default the JDK keeps an address for 30 s and a failure for 10 s, during which a moved node is
        // unreachable.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        int exitCode = createCommandLine(arguments).execute(arguments);
        if (exitCode == CommandLine.ExitCode.OK && System.out.checkError()) {
            System.err.println("arcstore: IO_ERROR: " + OutputOptions.OUTPUT_FAILURE);
            exitCode = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    /** Returns a parser for {@code arguments}. Registers only the command they name, since each one costs startup time. */
    static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        commandLine
                .getCommandSpec()
                .version("arcstore " + Main.class.getPackage().getImplementationVersion());
        List<Class<?>> namedCommands = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        if (namedCommands.isEmpty()) {
            COMMANDS.forEach(commandLine::addSubcommand);
            commandLine.addSubcommand(CommandLine.HelpCommand.class);
        } else {
            namedCommands.forEach(commandLine::addSubcommand);
        }
        BooleanOptions.registerValidation(commandLine);
        return commandLine
                .setExpandAtFiles(false) // A coordinate can start with '@'.
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setExecutionStrategy(parseResult -> {
                    ArgumentEncoding.requireUtf8(parseResult);
                    return new CommandLine.RunLast().execute(parseResult);
                })
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler(Failures::reportFailure);
    }

    private static int reportUsageError(ParameterException failure, String[] arguments) {
        CommandLine commandLine = failure.getCommandLine();
        CommandSpec command = commandLine.getCommandSpec();
        PrintWriter errorOutput = commandLine.getErr();
        errorOutput.println("arcstore: " + failure.getMessage());
        if (!UnmatchedArgumentException.printSuggestions(failure, errorOutput)
                && !command.subcommands().isEmpty()) {
            commandLine.usage(errorOutput);
        } else {
            errorOutput.println("Run '" + command.qualifiedName() + " --help' for usage.");
        }
        return CommandLine.ExitCode.USAGE;
    }
}
