package io.arcstore.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Refuses a flag whose value is neither true nor false. Picocli replaces an empty value and {@code null} with false before any
 * converter runs, so an unset variable in {@code --if-absent=$VALUE} would drop the condition.
 */
final class BooleanOptions {
    private BooleanOptions() {}

    /** Adds the validation to {@code commandLine} and to all its subcommands. */
    static void registerValidation(CommandLine commandLine) {
        commandLine.getCommandSpec().preprocessor((argumentStack, command, _, _) -> {
            validateArguments(command, argumentStack.reversed());
            return false;
        });
        commandLine.getSubcommands().values().forEach(BooleanOptions::registerValidation);
    }

    private static void validateArguments(CommandSpec command, List<String> arguments) {
        for (String argument : arguments) {
            if (argument.equals("--")) {
                return;
            }
            String[] parts = argument.split("=", 2);
            OptionSpec option = parts.length == 2 ? command.optionsMap().get(parts[0]) : null;
            if (option != null && option.typeInfo().isBoolean() && !parts[1].matches("(?i)true|false")) {
                throw new ParameterException(
                        command.commandLine(),
                        "option '" + parts[0] + "' has the value '" + parts[1] + "'; expected true, false or no value");
            }
        }
    }
}
