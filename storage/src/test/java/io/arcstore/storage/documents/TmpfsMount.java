package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;

/** A mounted tmpfs of a fixed size. */
public record TmpfsMount(Path directory) implements AutoCloseable {
    /** Skips the test if mounting is not permitted. */
    public static TmpfsMount mount(Path directory, int mebibytes) throws IOException {
        assumeTrue(
                runCommand("mount", "-t", "tmpfs", "-o", "size=" + mebibytes + "m", "tmpfs", directory.toString()),
                "needs root");
        return new TmpfsMount(directory);
    }

    public void limitInodes(int inodeCount) throws IOException {
        assertThat(runCommand("mount", "-o", "remount,nr_inodes=" + inodeCount, directory.toString()))
                .isTrue();
    }

    @Override
    public void close() throws IOException {
        assertThat(runCommand("umount", "--lazy", directory.toString())).isTrue();
    }

    private static boolean runCommand(String... command) throws IOException {
        return new ProcessBuilder(command).start().onExit().join().exitValue() == 0;
    }
}
