package io.arcstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

class BooleanOptionsTest {
    static List<String> listOptionsWithEmptyValues() {
        return listOptions(Main.createCommandLine(), "").toList();
    }

    private static Stream<String> listOptions(CommandLine command, String prefix) {
        return Stream.concat(
                command.getCommandSpec().options().stream()
                        .filter(option -> option.typeInfo().isBoolean())
                        .flatMap(option -> Stream.of(option.names()))
                        .map(name -> prefix + name + "="),
                command.getSubcommands().entrySet().stream()
                        .flatMap(entry -> listOptions(entry.getValue(), prefix + entry.getKey() + " ")));
    }

    @ParameterizedTest
    @MethodSource("listOptionsWithEmptyValues")
    void emptyValueIsRefused(String commandText) {
        String[] arguments = commandText.split(" ", -1);

        assertThatThrownBy(() -> Main.createCommandLine(arguments).parseArgs(arguments))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("expected true, false or no value");
    }

    @Test
    void emptyVersionIsRefused() {
        assertThatThrownBy(() -> Main.createCommandLine("put").parseArgs("put", "users/1", "1", "--if-version="))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("--if-version");
    }

    @ParameterizedTest
    @CsvSource({"--if-absent,true", "--if-absent=true,true", "--if-absent=FALSE,false"})
    void explicitAndOmittedValuesAreAccepted(String argument, boolean expected) {
        Boolean value = Main.createCommandLine("put")
                .parseArgs("put", "users/1", "1", argument)
                .subcommand()
                .matchedOption("--if-absent")
                .getValue();

        assertThat(value).isEqualTo(expected);
    }
}
