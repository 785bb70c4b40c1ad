package io.arcstore.verification.faults;

import io.arcstore.storage.log.SharedMemoryFile;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** Turns some process restarts into reboots, by deleting the shared memory with which a node proves its disk current. */
final class RebootInjector {
    private final String clusterId;
    private final RandomGenerator random;
    private final Findings findings;
    private volatile List<String> rebootingNodeIds = List.of();

    RebootInjector(String clusterId, RandomGenerator random, Findings findings) {
        this.clusterId = clusterId;
        this.random = random;
        this.findings = findings;
    }

    /** Selects none, about half or all of {@code nodeIds} for a round of {@code fault}, and always all for a full restart. */
    void selectNodes(List<String> nodeIds, Fault fault) {
        boolean isFullRestart =
                fault == Fault.KILL_ALL || fault == Fault.POWER_CUT || fault == Fault.DRAIN_WITH_RESTART;
        double probability = isFullRestart ? 1 : random.nextInt(3) / 2.0;
        rebootingNodeIds =
                nodeIds.stream().filter(_ -> random.nextDouble() < probability).toList();
        findings.logEvent("restarts are reboots on " + rebootingNodeIds);
    }

    /** Runs before each start of a node, on any thread. */
    void prepareStart(String nodeId) {
        boolean isReboot = rebootingNodeIds.contains(nodeId);
        findings.incrementCount(isReboot ? "starts after a reboot" : "starts on the same boot");
        if (isReboot) {
            DiskFaults.deletePath(new SharedMemoryFile(Path.of("/dev/shm"), nodeId).getFile(clusterId));
        }
    }
}
