package io.arcstore.verification.faults;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.limits.Padding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Fills the disks of some nodes under load. Growth must be refused, while reads and deletes succeed. */
final class FullDiskCheck {
    /** A quarter of a volume, which exceeds the reserve of a node. */
    private static final long INITIAL_FREE_BYTES = 310L << 20;

    /** The deletes of the workload and the background work of the nodes need space for this long. */
    private static final Duration MIN_FULL_DURATION = Duration.ofSeconds(15);

    private final Workload workload;
    private final Findings findings;
    private final List<String> nodeIds;
    private final List<NodeVolume> volumes;
    private final List<RootHistory> largeRoots = new ArrayList<>();

    FullDiskCheck(ClusterProcesses processes, List<String> nodeIds, Workload workload, Findings findings) {
        this.workload = workload;
        this.findings = findings;
        this.nodeIds = nodeIds;
        this.volumes = nodeIds.stream()
                .map(processes::getDataDirectory)
                .map(NodeVolume::new)
                .toList();
    }

    /** Returns {@link #MIN_FULL_DURATION} after a write was refused with DISK_FULL. */
    void fillDisks(Fault fault) {
        findings.recordFault(fault, nodeIds);
        if (fault == Fault.DISK_FILLED_BY_WRITES) {
            volumes.forEach(volume -> volume.growFiller(INITIAL_FREE_BYTES));
            repeatUntilRefused(() -> isDiskFull(putLargeDocument()));
        } else {
            repeatUntilRefused(() -> {
                volumes.forEach(volume -> volume.growFiller(0));
                return workload.getActiveRoots().stream().anyMatch(root -> isDiskFull(workload.putProfile(root)));
            });
        }
        findings.logEvent("DISK_FULL after " + largeRoots.size() + " large documents");
        Waits.sleep(MIN_FULL_DURATION);
    }

    /** Requires a read and a delete on each active root. The cluster has no other fault. */
    void checkService() {
        for (RootHistory root : workload.getActiveRoots()) {
            workload.getClient().readAllDocuments(root);
            workload.getClient()
                    .writeUntilApplied(root, () -> List.of(Mutation.delete(root.getCoordinate() + "/billing")));
            findings.addEvidence(Promise.FULL_DISKS, 1);
        }
    }

    /** Deletes the documents that filled the disks, which must end the refusals, and then the filler files. */
    void freeSpace() {
        if (!largeRoots.isEmpty()) {
            findings.logEvent("deleting the large documents");
            largeRoots.forEach(workload.getClient()::deleteAllDocuments);
            workload.waitUntilWritable();
        }
        findings.logEvent("deleting the filler files");
        volumes.forEach(NodeVolume::deleteFiller);
    }

    private Optional<ErrorCode> putLargeDocument() {
        RootHistory root = workload.createAuditedRoot("large");
        largeRoots.add(root);
        return workload.getClient()
                .sendWrite(root, List.of(Mutation.put(root.getCoordinate(), Padding.TEXT.createValue(1))))
                .join();
    }

    private void repeatUntilRefused(BooleanSupplier isWriteRefused) {
        Waits.waitUntilEmpty("a refusal with DISK_FULL", () -> isWriteRefused.getAsBoolean() ? List.of() : nodeIds);
    }

    private static boolean isDiskFull(Optional<ErrorCode> errorCode) {
        return errorCode.equals(Optional.of(ErrorCode.DISK_FULL));
    }
}
