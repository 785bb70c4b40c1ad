package io.arcstore.verification.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Injects process, network and disk faults into the current members, and removes them. Used by one thread. */
final class FaultInjector {
    private static final Duration FREEZE_PERIOD = Duration.ofMillis(250);
    private static final int FREEZE_COUNT = 24;
    private static final int LOSS_PERCENT = 5;

    private final ClusterProcesses processes;
    private final Findings findings;
    private final RandomGenerator random;
    private final List<String> nodeIds;
    private final Set<String> pausedNodeIds = new TreeSet<>();
    private boolean isPartitioned;
    private int killCount;

    /** {@code nodeIds} is a live view of the nodes that should be running. */
    FaultInjector(ClusterProcesses processes, List<String> nodeIds, RandomGenerator random, Findings findings) {
        this.processes = processes;
        this.nodeIds = nodeIds;
        this.random = random;
        this.findings = findings;
    }

    /** Injects {@code fault} into random nodes, and returns the first of them. */
    String injectFault(Fault fault) {
        processes.checkForCrashes();
        List<String> shuffledIds = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffledIds, random);
        int targetCount = switch (fault) {
            case KILL_MAJORITY -> shuffledIds.size() / 2 + 1;
            case KILL_ALL, PARTIAL_PARTITION -> shuffledIds.size();
            case PARTITION -> shuffledIds.size() / 2;
            case ONE_WAY_PARTITION -> random.nextInt(1, shuffledIds.size());
            default -> 1;
        };
        List<String> targetIds = shuffledIds.subList(0, targetCount);
        List<String> otherIds = shuffledIds.subList(targetCount, shuffledIds.size());
        String nodeId = targetIds.getFirst();
        findings.recordFault(fault, targetIds);
        isPartitioned |= fault.needsFirewall();
        switch (fault) {
            case KILL, KILL_MAJORITY, KILL_ALL -> {
                killCount++;
                processes.killNodes(targetIds);
            }
            case TERMINATE -> {
                killCount++;
                processes.terminateNode(nodeId);
            }
            case PAUSE -> {
                pausedNodeIds.add(nodeId);
                processes.sendSignal(nodeId, "STOP");
            }
            case FREEZE -> freezeRepeatedly(nodeId);
            case PACKET_LOSS -> Firewall.dropRandomPackets(processes.getPort(nodeId), LOSS_PERCENT);
            case ISOLATE, PARTITION -> {
                dropPackets(targetIds, otherIds, 1);
                dropPackets(otherIds, targetIds, 1);
            }
            case ONE_WAY_PARTITION -> dropPackets(targetIds, otherIds, 1);
            case PARTIAL_PARTITION -> findings.logEvent("dropping " + dropPackets(targetIds, targetIds, 0.25));
            case DROP_CLIENT_REPLIES -> Firewall.dropClientReplies(processes.getPort(nodeId));
            case EMPTY_DISK -> eraseDisk(nodeId);
            case OLD_DISK -> restoreOldDisk(nodeId);
            case CORRUPT_FILE -> runOnCorruptFile(nodeId);
            default -> throw new IllegalArgumentException("fault " + fault + " has category " + fault.getCategory());
        }
        return nodeId;
    }

    int getKillCount() {
        return killCount;
    }

    /** Starts the killed nodes, while pauses and partitions stay in force. */
    void restartNodes() {
        processes.checkForCrashes();
        processes.startNodes(nodeIds);
    }

    void removeAllFaults() {
        findings.logEvent("removing all faults");
        if (isPartitioned) {
            findings.addCount("packets dropped", Firewall.healPartitions());
            isPartitioned = false;
        }
        pausedNodeIds.forEach(nodeId -> processes.sendSignal(nodeId, "CONT"));
        pausedNodeIds.clear();
        restartNodes();
    }

    /** Kills a node that is no longer needed, and deletes its files. */
    void destroyNode(String nodeId) {
        eraseDisk(nodeId);
        DiskFaults.deleteCopy(processes.getDataDirectory(nodeId));
        new NodeVolume(processes.getDataDirectory(nodeId)).deleteImage();
    }

    /** Drops each link from a source to a destination with {@code probability}, and returns the dropped links. */
    private List<String> dropPackets(List<String> sourceIds, List<String> destinationIds, double probability) {
        List<String> droppedLinks = new ArrayList<>();
        for (String sourceId : sourceIds) {
            for (String destinationId : destinationIds) {
                if (!sourceId.equals(destinationId) && random.nextDouble() < probability) {
                    Firewall.dropPackets(processes.getPort(sourceId), processes.getPort(destinationId));
                    droppedLinks.add(sourceId + "->" + destinationId);
                }
            }
        }
        return droppedLinks;
    }

    /** Blocks until the last freeze has ended. A paused node stays paused. */
    private void freezeRepeatedly(String nodeId) {
        for (int index = 0; index < FREEZE_COUNT && !pausedNodeIds.contains(nodeId); index++) {
            Duration freezeDuration = Duration.ofMillis(random.nextInt(20, 80));
            processes.sendSignal(nodeId, "STOP");
            Waits.sleep(freezeDuration);
            processes.sendSignal(nodeId, "CONT");
            Waits.sleep(FREEZE_PERIOD.minus(freezeDuration));
        }
    }

    private void eraseDisk(String nodeId) {
        processes.killNodes(List.of(nodeId));
        DiskFaults.clearDirectory(processes.getDataDirectory(nodeId));
    }

    /** Copies the disk of each node that has no copy, while it runs. A copy of a dead node would equal its current disk. */
    void saveMissingDiskCopies() {
        saveDiskCopies(nodeIds.stream()
                .filter(nodeId -> !DiskFaults.hasCopy(processes.getDataDirectory(nodeId)))
                .toList());
    }

    /** Returns when the copies are at least two seconds old. */
    private void saveDiskCopies(List<String> targetIds) {
        for (String nodeId : targetIds) {
            processes.sendSignal(nodeId, "STOP");
            Waits.sleep(Duration.ofMillis(100)); // A thread stops only after its current system call.
            DiskFaults.saveCopy(processes.getDataDirectory(nodeId));
            processes.sendSignal(nodeId, "CONT");
        }
        Waits.sleep(Duration.ofSeconds(2));
    }

    /** Restores an earlier copy, or one that is two seconds old. */
    private void restoreOldDisk(String nodeId) {
        Path dataDirectory = processes.getDataDirectory(nodeId);
        if ((random.nextBoolean() && processes.isNodeRunning(nodeId)) || !DiskFaults.hasCopy(dataDirectory)) {
            saveDiskCopies(List.of(nodeId));
        }
        processes.killNodes(List.of(nodeId));
        DiskFaults.restoreCopy(dataDirectory);
    }

    /**
     * Lets the node serve from the damaged directory, where it may stop but must not answer wrongly. Then erases the
     * disk, because undetected damage would otherwise coincide with the disk fault of a later round.
     */
    private void runOnCorruptFile(String nodeId) {
        processes.killNodes(List.of(nodeId));
        findings.logEvent(
                DiskFaults.corruptFile(processes.getDataDirectory(nodeId), new SplittableRandom(random.nextLong())));
        processes.tryStartNode(nodeId);
        Waits.sleep(Duration.ofSeconds(5));
        String outcome = processes.isNodeRunning(nodeId) ? "kept running" : "stopped";
        findings.incrementCount("nodes that " + outcome + " on a corrupt file");
        findings.logEvent(nodeId + " " + outcome + "; erasing its disk");
        processes.killNodesIfRunning(List.of(nodeId));
        eraseDisk(nodeId);
    }
}
