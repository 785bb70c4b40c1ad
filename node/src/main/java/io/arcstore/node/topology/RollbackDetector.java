package io.arcstore.node.topology;

import io.arcstore.node.core.Outbox;
import io.arcstore.node.wal.PeerLineages;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalRecord.LineageObservation;
import io.arcstore.protocol.LogLineage;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a peer whose disk went back together with its restart memory, as in a snapshot of a machine. Such a process takes its disk
 * for current and reuses incarnation ids that have acknowledged later entries, so two of them can fork an arc.
 *
 * <p>The proof is a new process that resumes a {@link LogLineage} before a sequence that this node has seen, or one that a later
 * lineage has replaced. Its frames are dropped, and it is told to give up its data. See journal/forked-histories.md.
 */
public final class RollbackDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);

    /** The sequence of a lineage that no process may resume. */
    private static final long ENDED = Long.MAX_VALUE;

    private final Outbox outbox;
    private final SharedLog log;
    private final Map<String, Long> refusedIncarnations = new HashMap<>();
    private Consumer<String> rollbackListener = _ -> {};

    public RollbackDetector(Outbox outbox, SharedLog log) {
        this.log = log;
        this.outbox = outbox;
    }

    /** {@code listener} gets the id of a peer that has proven this process to be rolled back. */
    public void setRollbackListener(Consumer<String> listener) {
        rollbackListener = listener;
    }

    /** Returns false if the sender of {@code frame} is rolled back, or says so of this process. */
    public boolean admitFrame(String peerId, PeerFrame frame) {
        for (PeerMessage message : frame.messages()) {
            if (message instanceof PeerMessage.Heartbeat heartbeat && heartbeat.lineage() != null) {
                observeLineage(peerId, frame.incarnation(), heartbeat.lineage());
            } else if (message instanceof PeerMessage.RollbackDetected(long incarnation)
                    && incarnation == outbox.getIncarnation()) {
                rollbackListener.accept(peerId);
                return false;
            }
        }
        return !isRefused(peerId, frame.incarnation());
    }

    private boolean isRefused(String peerId, long incarnation) {
        Long refused = refusedIncarnations.get(peerId);
        return refused != null && refused == incarnation;
    }

    /** The heartbeats of different processes may arrive in any order. That can only get a process refused which has exited. */
    private void observeLineage(String peerId, long incarnation, LogLineage lineage) {
        PeerLineages lineages = log.getPeerLineages();
        LineageObservation last = lineages.findObservation(peerId, lineage.id());
        if (last != null && last.incarnation() != incarnation && lineage.startSequence() < last.sequence()) {
            refuseProcess(peerId, incarnation);
            return;
        }
        boolean endsLineage = last == null && lineage.previousId() != 0;
        if (endsLineage) {
            LineageObservation ended = lineages.findObservation(peerId, lineage.previousId());
            lineages.putObservation(new LineageObservation(
                    peerId, lineage.previousId(), ended == null ? 0 : ended.incarnation(), ENDED));
        }
        long lastSequence = last == null ? 0 : last.sequence();
        lineages.putObservation(new LineageObservation(
                peerId, lineage.id(), incarnation, Math.max(lineage.durableSequence(), lastSequence)));
        boolean passesLastStop = lineage.startSequence() > 0
                && lastSequence <= lineage.startSequence()
                && lineage.durableSequence() > lineage.startSequence();
        if (endsLineage || passesLastStop) {
            // Copies are usually made while a node is stopped, so this evidence does not wait for the next write.
            log.runWhenDurable(() -> {});
        }
    }

    private void refuseProcess(String peerId, long incarnation) {
        if (!isRefused(peerId, incarnation)) {
            refusedIncarnations.put(peerId, incarnation);
            LOGGER.error(
                    "Peer {} has resumed an old copy of its disk and of /dev/shm, and is ignored until it restarts with an empty disk",
                    peerId);
        }
        outbox.send(peerId, new PeerMessage.RollbackDetected(incarnation));
    }
}
