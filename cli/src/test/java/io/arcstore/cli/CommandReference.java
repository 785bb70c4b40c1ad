package io.arcstore.cli;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Renders docs/reference/commands.md from the declarations of the commands. */
final class CommandReference {
    /** An option that this many commands declare identically is described once. */
    private static final int MIN_SHARED_COMMAND_COUNT = 8;

    private CommandReference() {}

    static String renderPage() {
        List<CommandSpec> commands = listCommands(Main.createCommandLine()).toList();
        List<String> rows = commands.stream()
                .flatMap(CommandReference::listArguments)
                .map(CommandReference::renderRow)
                .toList();
        List<String> sharedRows = rows.stream()
                .distinct()
                .filter(row -> rows.stream().filter(row::equals).count() >= MIN_SHARED_COMMAND_COUNT)
                .toList();
        List<String> blocks = new ArrayList<>(List.of(
                "# Commands",
                "This page is generated from the code, like `arcstore COMMAND --help`. The exit code is 0 on success, 1 on"
                        + " failure and 2 on a usage error.",
                "## Shared options",
                renderTable(sharedRows)));
        commands.forEach(command -> addCommand(command, sharedRows::contains, blocks));
        return String.join("\n\n", blocks) + "\n";
    }

    private static Stream<CommandSpec> listCommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .distinct()
                .filter(child -> !child.getCommandSpec().helpCommand()
                        && !child.getCommandSpec().usageMessage().hidden()
                        && !child.getCommandName().equals("bench"))
                .flatMap(child ->
                        child.getSubcommands().isEmpty() ? Stream.of(child.getCommandSpec()) : listCommands(child));
    }

    private static Stream<ArgSpec> listArguments(CommandSpec command) {
        return Stream.<ArgSpec>concat(
                        command.positionalParameters().stream(),
                        command.options().stream().filter(option -> !option.usageHelp() && !option.versionHelp()))
                .filter(argument -> !argument.hidden());
    }

    private static void addCommand(CommandSpec command, Predicate<String> isShared, List<String> blocks) {
        blocks.add("## " + command.qualifiedName());
        blocks.add(joinLines(command.usageMessage().description()));
        List<String> ownRows = listArguments(command)
                .map(CommandReference::renderRow)
                .filter(isShared.negate())
                .toList();
        if (!ownRows.isEmpty()) {
            blocks.add(renderTable(ownRows));
        }
        String sharedNames = listArguments(command)
                .filter(argument -> isShared.test(renderRow(argument)))
                .map(argument -> "`" + getName(argument) + "`")
                .collect(joining(", "));
        if (!sharedNames.isEmpty()) {
            blocks.add("Shared: " + sharedNames + ".");
        }
    }

    private static String renderTable(List<String> rows) {
        return "| Argument | Meaning |\n|---|---|\n" + String.join("\n", rows);
    }

    private static String renderRow(ArgSpec argument) {
        boolean hasValue = argument.isOption() && argument.arity().min() > 0;
        return Stream.of(
                        "`" + getName(argument) + (hasValue ? " " + argument.paramLabel() : "") + "`",
                        joinLines(argument.description())
                                + (argument.isOption() && argument.required() && argument.group() == null
                                        ? " Required."
                                        : ""))
                .map(cell -> cell.replace("|", "\\|"))
                .collect(joining(" | ", "| ", " |"));
    }

    private static String getName(ArgSpec argument) {
        return argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
    }

    private static String joinLines(String[] lines) {
        return String.join(" ", lines).formatted().replaceAll("\\s+", " ").strip();
    }
}
