package io.arcstore.verification.faults;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.verification.history.ObservedDocument;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drains and resumes the cluster under load, and checks P4, P5 and P6 in between. */
record DrainCheck(
        ClusterProcesses processes,
        ClusterObserver observer,
        FaultInjector injector,
        MembershipChanger membership,
        Workload workload,
        Findings findings) {

    /** Runs one drain of the kind {@code fault}. Only DRAIN_NODE uses {@code nodeId}; the others drain all nodes. */
    void runDrain(Fault fault, String nodeId) {
        findings.recordFault(fault, fault == Fault.DRAIN_NODE ? List.of(nodeId) : List.of());
        Topology oldTopology = observer.confirmTopology();
        String stalePeerId = switch (fault) {
            case DRAIN_WITH_PAUSED_PEER -> injector.injectFault(Fault.PAUSE);
            case DRAIN_WITH_ISOLATED_PEER -> injector.injectFault(Fault.ISOLATE);
            default -> null;
        };
        processes
                .runLauncher("drain", fault == Fault.DRAIN_NODE ? nodeId : "--all")
                .requireSuccess();
        findings.logEvent("drained");
        Topology topology = observer.confirmTopology();
        workload.getDirectCaller().addTopology(topology);

        Map<RootHistory, List<ObservedDocument>> fencedDocuments = new LinkedHashMap<>();
        for (RootHistory root : workload.getActiveRoots()) {
            List<Arc> arcs = ClusterObserver.findArcs(topology, root.getCoordinate());
            if (fault != Fault.DRAIN_NODE
                    || arcs.stream().allMatch(arc -> arc.owners().contains(nodeId))) {
                fencedDocuments.put(root, workload.getClient().readAllDocuments(root));
            }
        }
        sendStaleWrites(fencedDocuments.keySet(), oldTopology);
        if (stalePeerId != null) {
            checkResumeIsBlockedBy(stalePeerId);
        } else if (fault == Fault.DRAIN_WITH_RESTART) {
            injector.injectFault(Fault.KILL_ALL);
        }
        injector.removeAllFaults();
        observer.waitUntilRecovered();
        fencedDocuments.forEach(this::checkFence);
        if (workload.getLedger().hasTransfers()) {
            workload.getLedger().checkAllRoots(workload.getClient().client());
            new BackupCheck(processes, workload, findings).checkBackup(/* isDrained= */ fault != Fault.DRAIN_NODE);
        }
        if (fault != Fault.DRAIN_WITH_BACKLOG || !tryResumeWithBacklog()) {
            Waits.waitUntilEmpty("a successful resume", () -> {
                CommandResult result = runResume();
                return result.isSuccess() ? List.of() : List.of(result.toString());
            });
        }
        findings.logEvent("resumed");
    }

    /** Sends every owner, the one that missed the drain included, a write with the epoch from before the drain. */
    private void sendStaleWrites(Collection<RootHistory> roots, Topology oldTopology) {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (RootHistory root : roots) {
            Arc arc = DirectCaller.findArc(oldTopology, root.getCoordinate());
            for (String ownerId : arc.owners()) {
                Member owner = Objects.requireNonNull(oldTopology.findMember(ownerId));
                writes.add(workload.getDirectCaller().sendPut(root, root.getCoordinate(), arc, owner));
            }
        }
        writes.forEach(CompletableFuture::join);
    }

    private void checkFence(RootHistory root, List<ObservedDocument> expectedDocuments) {
        Optional<ErrorCode> writeError = workload.putProfile(root);
        boolean isReadable = workload.getClient()
                .sendRead(root, root.getCoveringQueries())
                .join()
                .isPresent();
        boolean isUnchanged = workload.getClient().readAllDocuments(root).equals(expectedDocuments);
        findings.checkPromise(
                Promise.DRAIN,
                writeError.equals(Optional.of(ErrorCode.DRAINING)) && isReadable && isUnchanged,
                () -> "fenced root %s: write error %s, readable %s, unchanged %s"
                        .formatted(root.getCoordinate(), writeError, isReadable, isUnchanged));
    }

    private void checkResumeIsBlockedBy(String nodeId) {
        CommandResult result = runResume();
        findings.checkPromise(
                Promise.RESUME,
                parseBlockerIds(result).contains(nodeId),
                () -> "expected a refusal that names " + nodeId + ", but " + result);
    }

    /** Calls resume during a throttled migration, and returns whether it succeeded because the migration had ended. */
    private boolean tryResumeWithBacklog() {
        observer.throttleMigration();
        membership.beginChange(Fault.REPLACE_NODE);
        CommandResult result = runResume();
        if (!result.isSuccess()) {
            findings.checkPromise(
                    Promise.RESUME,
                    !parseBlockerIds(result).isEmpty(),
                    () -> "expected a list of blockers, but " + result);
        } else if (observer.confirmTopology().getCluster().members().stream().anyMatch(Member::isLeaving)) {
            findings.addViolation(Promise.RESUME, "resume succeeded before the replaced node had left");
        }
        observer.restoreMigrationRate();
        return result.isSuccess();
    }

    private CommandResult runResume() {
        return processes.runLauncher("resume", "--json");
    }

    /** Returns the nodes that a refused resume names, and none for any other result. */
    static List<String> parseBlockerIds(CommandResult result) {
        JsonNode body = JsonMapper.shared().readTree(result.standardOutput());
        if (result.exitCode() != 1 || !body.path("error").asString("").equals("RESUME_REFUSED")) {
            return List.of();
        }
        return body.path("blockers")
                .valueStream()
                .map(blocker -> blocker.path("node").asString())
                .toList();
    }
}
