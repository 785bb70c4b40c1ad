package io.arcstore.cli.cluster;

import io.arcstore.client.options.ProcessArguments;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Operations on processes that need not be children of this one. */
public final class Processes {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private Processes() {}

    /** Process ids are reused, so the process must also have {@code option} with {@code path} on its command line. */
    static Optional<ProcessHandle> findProcess(long pid, String option, Path path) {
        return ProcessHandle.of(pid)
                .filter(_ -> path.toString()
                        .equals(ProcessArguments.readArguments(pid).findValue(option)));
    }

    static void stopProcesses(List<ProcessHandle> processes) {
        BooleanSupplier haveExited = () -> processes.stream().allMatch(Processes::hasExited);
        processes.forEach(ProcessHandle::destroy);
        if (!Polling.waitUntil(STOP_TIMEOUT, haveExited)) {
            processes.forEach(ProcessHandle::destroyForcibly);
            if (!Polling.waitUntil(STOP_TIMEOUT, haveExited)) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE, "one of the processes " + processes + " is still running after SIGKILL");
            }
        }
    }

    /** A zombie counts as alive until its parent reaps it, which the first process of a container may never do. */
    public static boolean hasExited(ProcessHandle process) {
        String status = readStatus(process.pid());
        return !process.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    /** Returns an empty string if the process does not exist. */
    private static String readStatus(long pid) {
        try {
            return new String(
                    Files.readAllBytes(Path.of("/proc", String.valueOf(pid), "status")), StandardCharsets.UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
