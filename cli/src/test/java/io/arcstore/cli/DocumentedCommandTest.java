package io.arcstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Checks the commands of the operating pages against their declarations, including those that CI cannot run. */
class DocumentedCommandTest {
    private static final Pattern INVOCATION = Pattern.compile("(?m)(?:`|^ *)(?:\\./)?arcstore ([^`#\\n]+)");

    private final CommandLine rootCommand = Main.createCommandLine();

    @Test
    void operatingPagesUseOnlyExistingCommandsAndOptions() throws IOException {
        List<String> invocations = new ArrayList<>();
        try (Stream<Path> files = Files.list(Path.of("../docs/operating"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                INVOCATION
                        .matcher(Files.readString(page).replace("\\\n", " "))
                        .results()
                        .forEach(match -> invocations.add(match.group(1)));
            }
        }

        assertThat(invocations)
                .isNotEmpty()
                .allSatisfy(
                        invocation -> assertThat(listUnknownWords(invocation)).isEmpty());
    }

    @Test
    void unknownCommandsAndOptionsAreFound() {
        assertThat(listUnknownWords("cluster recover --lost n1 --force")).containsExactly("--force");
        assertThat(listUnknownWords("cluster repair")).containsExactly("repair");
    }

    private List<String> listUnknownWords(String invocation) {
        List<String> unknownWords = new ArrayList<>();
        CommandLine command = rootCommand;
        for (String word : invocation.strip().split(" +", -1)) {
            CommandLine subcommand = command.getSubcommands().get(word);
            if (subcommand != null) {
                command = subcommand;
            } else if (!command.getSubcommands().isEmpty()
                    || (word.startsWith("--") && command.getCommandSpec().findOption(word) == null)) {
                unknownWords.add(word);
            }
        }
        return unknownWords;
    }
}
