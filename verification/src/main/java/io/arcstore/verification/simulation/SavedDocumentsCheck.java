package io.arcstore.verification.simulation;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Checks that a salvage empties a range only after each owner has saved the documents of it that it can read (P9). */
final class SavedDocumentsCheck {
    private final SimulatedCluster cluster;
    private final List<Copy> readableCopies = new ArrayList<>();

    private record Copy(SimulatedNode node, Position position) {}

    SavedDocumentsCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Takes only the ranges from the request, so that an owner which gets none is checked too. */
    void observeMessage(Envelope envelope) {
        if (envelope.message() instanceof PeerMessage.Call call
                && call.request() instanceof RepairRequest.SaveIntervals request) {
            for (String nodeId :
                    cluster.getTopology().getPlacement(request.arcId()).arc().owners()) {
                request.intervals()
                        .forEach(interval -> addCopies(cluster.getNode(nodeId), request.keyPrefix(), interval));
            }
        }
    }

    void checkSavedFiles() {
        for (Copy copy : readableCopies) {
            if (copy.node().getSavedFiles().listLines().stream()
                    .map(SavedFiles.Line::position)
                    .noneMatch(copy.position()::equals)) {
                throw new AssertionError("a salvage has emptied " + copy.position() + ", and "
                        + copy.node().getId() + " has not saved its copy");
            }
        }
        cluster.getEnvironment().coverage().add("saved_copies_checked", readableCopies.size());
    }

    private void addCopies(SimulatedNode node, int keyPrefix, Interval interval) {
        node.getProcess().getDisk().getStore().getDocuments().getDocuments(keyPrefix, interval).stream()
                .map(StoredDocument::position)
                .filter(position -> !node.isDamaged(keyPrefix, Interval.ofDocument(position)))
                .forEach(position -> readableCopies.add(new Copy(node, position)));
    }
}
