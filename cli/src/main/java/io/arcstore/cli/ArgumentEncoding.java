package io.arcstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses arguments that are not UTF-8. The JVM replaces their invalid bytes with U+FFFD, which makes distinct coordinates equal. */
final class ArgumentEncoding {
    private ArgumentEncoding() {}

    static void requireUtf8(ParseResult parseResult) {
        for (String argument : parseResult.originalArgs()) {
            if (argument.contains("\uFFFD") && !isCommandLineUtf8()) {
                throw new ParameterException(
                        parseResult.asCommandLineList().getLast(),
                        "the argument '" + argument + "' is not valid UTF-8; convert it, for example with iconv");
            }
        }
    }

    /** Only the original bytes tell a replacement from a literal U+FFFD. Without them, the result is false. */
    private static boolean isCommandLineUtf8() {
        try {
            var _ = Files.readString(Path.of("/proc/self/cmdline"), UTF_8);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
