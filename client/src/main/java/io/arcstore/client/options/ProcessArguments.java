package io.arcstore.client.options;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The command line of a process on this machine. {@link ProcessHandle#info} would truncate it. */
public record ProcessArguments(long pid, List<String> arguments) {
    /** The arguments are empty if the process does not exist. */
    public static ProcessArguments readArguments(long pid) {
        try {
            byte[] content = Files.readAllBytes(Path.of("/proc", String.valueOf(pid), "cmdline"));
            return new ProcessArguments(pid, List.of(new String(content, StandardCharsets.UTF_8).split("\0")));
        } catch (IOException absent) {
            return new ProcessArguments(pid, List.of());
        }
    }

    /** Returns the argument that follows {@code option}. */
    public @Nullable String findValue(String option) {
        int index = arguments.indexOf(option);
        return index < 0 || index + 1 == arguments.size() ? null : arguments.get(index + 1);
    }

    /** Returns whether the value of {@code option} is {@code path}, or names the same file for the process. */
    public boolean hasPathValue(String option, Path path) {
        String value = findValue(option);
        try {
            return value != null
                    && (value.equals(path.toString())
                            || Files.isSameFile(
                                    Path.of(
                                            "/proc",
                                            String.valueOf(pid),
                                            value.startsWith("/") ? "root" : "cwd",
                                            value),
                                    path));
        } catch (IOException absent) {
            return false;
        }
    }

    /** Returns whether a loopback address means the same for the process as for this one. */
    public boolean sharesNetworkNamespace() {
        try {
            return Files.isSameFile(Path.of("/proc", String.valueOf(pid), "ns/net"), Path.of("/proc/self/ns/net"));
        } catch (IOException denied) {
            // The namespace of another user's process is not readable.
            return true;
        }
    }
}
