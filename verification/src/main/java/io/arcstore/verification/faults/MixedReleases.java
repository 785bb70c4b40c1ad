package io.arcstore.verification.faults;

import io.arcstore.client.NodeReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps an upgrade from a previous release pending during the faults. Each start of a node upgrades it or rolls it back. */
final class MixedReleases {
    private final ClusterProcesses processes;
    private final ClusterObserver observer;
    private final Path previousLauncher;
    private final Findings findings;
    private final Set<String> previousReleaseNodeIds = ConcurrentHashMap.newKeySet();

    /** Every member runs the release of {@code previousLauncher}. */
    MixedReleases(ClusterProcesses processes, ClusterObserver observer, Path previousLauncher, Findings findings) {
        this.processes = processes;
        this.observer = observer;
        this.previousLauncher = previousLauncher;
        this.findings = findings;
    }

    /** Upgrades half of the members. */
    void beginUpgrade() {
        List<String> memberIds = observer.getMemberIds();
        previousReleaseNodeIds.addAll(memberIds);
        processes.setLauncherSelector(this::switchRelease);
        restartNodes(memberIds.subList(0, memberIds.size() / 2));
        List<String> versions = observer.getStatus().nodes().stream()
                .filter(NodeReport::isReachable)
                .map(NodeReport::getVersion)
                .distinct()
                .toList();
        if (versions.size() != 2) {
            throw new IllegalStateException("expected nodes of two releases with --previous-launcher "
                    + previousLauncher + "; got " + versions);
        }
    }

    /** Upgrades the remaining members, and finalizes. */
    void finalizeUpgrade() {
        restartNodes(observer.getMemberIds().stream()
                .filter(previousReleaseNodeIds::contains)
                .toList());
        processes.setLauncherSelector(_ -> processes.getLauncher());
        findings.logEvent("finalizing the upgrade");
        processes.runLauncher("cluster", "finalize-upgrade").requireSuccess();
        observer.waitUntilRecovered();
    }

    private void restartNodes(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            processes.checkForCrashes();
            processes.terminateNode(nodeId);
            processes.startNodes(List.of(nodeId));
            observer.waitUntilRecovered();
        }
    }

    /** Returns the launcher of the release that {@code nodeId} did not run last. Runs on any thread. */
    private Path switchRelease(String nodeId) {
        boolean isUpgrade = previousReleaseNodeIds.remove(nodeId);
        if (!isUpgrade) {
            previousReleaseNodeIds.add(nodeId);
        }
        findings.incrementCount(isUpgrade ? "node upgrades" : "node rollbacks");
        findings.logEvent((isUpgrade ? "upgrading " : "rolling back ") + nodeId);
        return isUpgrade ? processes.getLauncher() : previousLauncher;
    }
}
