package io.arcstore.verification.simulation;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.raft.RaftLog;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a salvage empties a range only after each owner has saved the documents of it that it can read, in its store or its log
 * (P9). The one exception is a stopped owner that the operator has removed and that has sent nothing for the demotion timeout.
 */
public final class SavedDocumentsCheck {
    private final SimulatedCluster cluster;
    private final List<Copy> readableCopies = new ArrayList<>();

    private final long startNanos;
    private final Map<String, Long> lastSendNanosByNodeId = new HashMap<>();

    /** Whether the owner was running, or exempt from the save, at any repetition of the request. */
    private final Map<Save, Boolean> isPermittedBySave = new HashMap<>();

    private record Save(String nodeId, long arcId, long fileId, List<Interval> intervals) {}

    private record Copy(SimulatedNode node, Position position, String json) {
        Copy(SimulatedNode node, Position position, byte[] json) {
            this(node, position, new String(json, StandardCharsets.ISO_8859_1));
        }
    }

    public SavedDocumentsCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.startNanos = getNanos();
    }

    /** Takes only the ranges from the request, so that an owner which gets none is checked too. */
    public void observeMessage(Envelope envelope) {
        lastSendNanosByNodeId.put(envelope.senderId(), getNanos());
        if (envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof RepairRequest.SaveIntervals request) {
            for (String nodeId : listOwners(request.arcId())) {
                boolean isRunning = cluster.getNode(nodeId).isRunning();
                isPermittedBySave.merge(
                        new Save(nodeId, request.arcId(), request.fileId(), request.intervals()),
                        isRunning || isExemptFromSave(nodeId),
                        Boolean::logicalOr);
                if (!isRunning) {
                    continue;
                }
                request.intervals()
                        .forEach(interval -> addCopies(cluster.getNode(nodeId), request.keyPrefix(), interval));
                addLoggedCopies(cluster.getNode(nodeId), request);
            }
        } else if (envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof RepairRequest.PrepareReplay request) {
            for (String nodeId : listOwners(request.arcId())) {
                if (!isPermittedBySave.getOrDefault(
                        new Save(nodeId, request.arcId(), request.fileId(), request.lostIntervals()), true)) {
                    throw new AssertionError("a salvage of arc " + request.arcId()
                            + " continues without the copy of the stopped owner " + nodeId);
                }
            }
        }
    }

    void checkSavedFiles() {
        for (Copy copy : readableCopies) {
            if (copy.node().getSavedFiles().listLines().stream()
                    .noneMatch(line -> copy.equals(new Copy(copy.node(), line.position(), line.json())))) {
                throw new AssertionError("a salvage has emptied " + copy.position() + ", and "
                        + copy.node().getId() + " has not saved its copy");
            }
        }
        cluster.getEnvironment().coverage().add("saved_copies_checked", readableCopies.size());
    }

    private boolean isExemptFromSave(String nodeId) {
        Member member = cluster.getTopology().findMember(nodeId);
        long silenceNanos = getNanos() - lastSendNanosByNodeId.getOrDefault(nodeId, startNanos);
        return member != null && member.isLeaving() && silenceNanos >= cluster.getDemotionNanos();
    }

    private long getNanos() {
        return cluster.getEnvironment().events().getNanos();
    }

    /** The topology can lack an arc that a split has just created. */
    private List<String> listOwners(long arcId) {
        Placement placement = cluster.getTopology().findPlacement(arcId);
        return placement != null
                ? placement.arc().owners()
                : cluster.getNodeIds().stream()
                        .filter(nodeId -> cluster.getInspector().findReplica(nodeId, arcId) != null)
                        .toList();
    }

    private void addCopies(SimulatedNode node, int keyPrefix, Interval interval) {
        node.getProcess().getDisk().getStore().getDocuments().getDocuments(keyPrefix, interval).stream()
                .filter(document -> !node.isDamaged(keyPrefix, Interval.ofDocument(document.position())))
                .forEach(document -> readableCopies.add(new Copy(node, document.position(), document.json())));
    }

    private void addLoggedCopies(SimulatedNode node, RepairRequest.SaveIntervals request) {
        ArcReplica replica = cluster.getInspector().findReplica(node.getId(), request.arcId());
        if (replica == null) {
            return;
        }
        IntervalSet intervals = IntervalSet.copyOf(request.intervals());
        RaftLog log = replica.getRaft().getLog();
        ArcStateMachine machine = replica.findMachine();
        long appliedIndex = machine == null ? log.getBaseIndex() : machine.getAppliedIndex();
        for (long index = appliedIndex + 1; index <= log.getCommitIndex(); index++) {
            byte[] command = log.getEntry(index).command();
            List<Mutation> mutations = switch (command.length == 0 ? null : Command.CODEC.decode(command)) {
                case Command.ApplyWrite apply -> apply.write().mutations();
                case Command.ApplyChangeSet apply -> apply.changeSet().listMutations();
                case null, default -> List.of();
            };
            mutations.stream()
                    .filter(mutation ->
                            mutation.json().length > 0 && intervals.findContaining(mutation.position()) != null)
                    .forEach(mutation -> readableCopies.add(new Copy(node, mutation.position(), mutation.json())));
        }
    }
}
