package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A mounted tmpfs of a fixed size. */
record SmallFileSystem(Path path) implements AutoCloseable {
    private static final String FILLER_FILE = "filler";

    /** Skips the test if mounting is not permitted. */
    static SmallFileSystem mount(Path path, int mebibytes) throws IOException {
        Files.createDirectories(path);
        String error = runCommand("mount", "-t", "tmpfs", "-o", "size=" + mebibytes + "m", "tmpfs", path.toString());
        assumeTrue(error.isEmpty(), () -> "this test must mount a tmpfs, which needs root: " + error);
        return new SmallFileSystem(path);
    }

    /** Takes every free byte, as another program would. */
    void fillCompletely() throws IOException {
        try (OutputStream filler = Files.newOutputStream(
                path.resolve(FILLER_FILE), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            byte[] block = new byte[64 << 10];
            assertThatIOException().isThrownBy(() -> {
                while (true) {
                    filler.write(block);
                }
            });
        }
    }

    /** Leaves {@code freeCount} inodes. */
    void limitInodes(int freeCount) throws IOException {
        String script = "mount -o remount,nr_inodes=$(($(df --output=iused \"$1\" | tail -n 1) + $2)) \"$1\"";
        // The remount is refused if a file was created since the count.
        String error;
        int attemptCount = 0;
        do {
            error = runCommand("sh", "-c", script, "sh", path.toString(), Integer.toString(freeCount));
        } while (!error.isEmpty() && ++attemptCount < 100);
        assertThat(error).isEmpty();
    }

    void deleteFiller() throws IOException {
        Files.delete(path.resolve(FILLER_FILE));
    }

    @Override
    public void close() throws IOException {
        assertThat(runCommand("umount", "--lazy", path.toString())).isEmpty();
    }

    /** Returns the exit code and the output of a failed command, or else an empty string. */
    static String runCommand(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitCode = process.onExit().join().exitValue();
        return exitCode == 0 ? "" : "exit code " + exitCode + ", " + output;
    }
}
