package io.arcstore.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Starts the processes that crash tests kill. */
final class TestProcesses {
    private TestProcesses() {}

    /** Runs {@code mainClass} with the subdirectory {@code data} of {@code directory} as its argument. */
    static Process startJava(Class<?> mainClass, Path directory) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        // A killed process does not delete the native library that it extracted.
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .start();
    }
}
