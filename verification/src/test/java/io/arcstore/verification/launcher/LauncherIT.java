package io.arcstore.verification.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code arcstore} script from shell commands in a temporary directory. */
class LauncherIT {
    private static final Path LAUNCHER = Path.of(System.getProperty("arcstore.launcher"));
    private static final int TIMEOUT_SECONDS = 120;

    /** A checkout whose {@code mvn} is a mock that appends a line to {@code builds} and copies the packaged jars. */
    private static final String CREATE_CHECKOUT = """
            mkdir -p checkout/cli/src/main checkout/cli/target mock
            cp "$ROOT/arcstore" checkout
            touch checkout/pom.xml checkout/cli/pom.xml checkout/cli/src/main/Source.java
            ln -s "$ROOT/cli/target/lib" checkout/cli/target/lib
            find checkout -type d -exec touch -t 202001010000 {} + -o -type f -exec touch -t 202001010000 {} +
            echo 'echo build >>../builds; cp "$ROOT/cli/target/arcstore-cli.jar" cli/target' >mock/mvn
            chmod +x mock/mvn
            PATH=$PWD/mock:$PATH
            unset ARCSTORE_SKIP_BUILD
            """;

    @TempDir
    Path directory;

    @Test
    void runsThroughASymbolicLinkWithoutWarnings() throws Exception {
        assertPrintsOnlyHelp(runShell("ln -s \"$ROOT/arcstore\" link; ./link --help"));
    }

    @Test
    void runsFromAReleaseDirectoryWithSpacesAndNonAsciiCharacters() throws Exception {
        assertPrintsOnlyHelp(runShell("""
                release=$'release \\xc3\\xa9'
                trap 'rm -r "$release"' EXIT
                mkdir -p "$release/bin" "$release/lib"
                cp "$ROOT/arcstore" "$release/bin"
                ln -s "$ROOT"/cli/target/arcstore-cli.jar "$ROOT"/cli/target/lib/*.jar "$release/lib"
                LC_ALL=C "$release/bin/arcstore" --help
                """));
    }

    @Test
    void argumentsAreUtf8InAnAsciiLocale() throws Exception {
        Result result = runShell("LC_ALL=C \"$ROOT/arcstore\" $'caf\\xc3\\xa9'");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.standardError()).contains("café");
    }

    @Test
    void serversExitWhenTheyAreOutOfMemory() throws Exception {
        for (String server : List.of("node", "gateway")) {
            Result result = runShell(
                    "ARCSTORE_JAVA_OPTIONS=-XX:+PrintCommandLineFlags \"$ROOT/arcstore\" " + server + " run --help");

            assertThat(result.standardError()).contains("-XX:+ExitOnOutOfMemoryError");
        }
    }

    @Test
    void collectorOfTheEnvironmentReplacesThatOfAServer() throws Exception {
        for (String variable : List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")) {
            for (String command : List.of("node run", "node run --memory 512m", "gateway run")) {
                Result result = runShell(variable + "=-XX:+UseG1GC \"$ROOT/arcstore\" " + command + " --help");

                assertThat(result.exitCode()).as("%s", result).isZero();
            }
        }
    }

    @Test
    void anOlderJdkInJavaHomeIsSkipped() throws Exception {
        assertPrintsOnlyHelp(runShell("""
                mkdir -p jdk/bin
                echo 'JAVA_VERSION="17.0.1"' >jdk/release
                echo 'exit 1' >jdk/bin/java
                chmod +x jdk/bin/java
                PATH=$JAVA_HOME/bin:$PATH JAVA_HOME=$PWD/jdk "$ROOT/arcstore" --help
                """));
    }

    @Test
    void buildsOnlyWhenTheJarIsMissingOrASourceChanged() throws Exception {
        Result result = runShell(CREATE_CHECKOUT + """
                count_builds() { checkout/arcstore --help >/dev/null; grep -c build builds; }
                count_builds
                count_builds
                touch -t 202101010000 checkout/cli/target/arcstore-cli.jar
                rm checkout/cli/src/main/Source.java
                ARCSTORE_SKIP_BUILD=1 count_builds
                count_builds
                """);

        assertThat(result.standardOutput().lines()).containsExactly("1", "1", "1", "2");
    }

    @Test
    void aFailedBuildIsReportedAndRunsNothing() throws Exception {
        Result result = runShell(CREATE_CHECKOUT + """
                echo 'echo compilation error; exit 1' >mock/mvn
                checkout/arcstore --help
                """);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.standardOutput()).isEmpty();
        assertThat(result.standardError()).contains("compilation error", "the build failed");
    }

    private static void assertPrintsOnlyHelp(Result result) {
        assertThat(result.standardError()).isEmpty();
        assertThat(result.standardOutput()).contains("Usage: arcstore");
        assertThat(result.exitCode()).isZero();
    }

    /** Runs {@code script} in bash, with {@code ROOT} set to the repository root. */
    private Result runShell(String script) throws IOException, InterruptedException {
        Path standardOutput = directory.resolve("stdout");
        Path standardError = directory.resolve("stderr");
        ProcessBuilder builder = new ProcessBuilder("bash", "-ec", script)
                .directory(directory.toFile())
                .redirectOutput(standardOutput.toFile())
                .redirectError(standardError.toFile());
        builder.environment().put("ROOT", LAUNCHER.getParent().toString());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().remove("JAVA_TOOL_OPTIONS");
        Process process = builder.start();
        try {
            assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .as("script exits within %d s", TIMEOUT_SECONDS)
                    .isTrue();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return new Result(process.exitValue(), Files.readString(standardOutput), Files.readString(standardError));
    }

    private record Result(int exitCode, String standardOutput, String standardError) {}
}
