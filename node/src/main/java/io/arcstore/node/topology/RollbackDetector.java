package io.arcstore.node.topology;

import io.arcstore.node.core.Outbox;
import io.arcstore.node.wal.PeerLineages;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalRecord.LineageObservation;
import io.arcstore.protocol.HeartbeatEcho;
import io.arcstore.protocol.LogLineage;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a peer whose disk went back together with its restart memory, as in a snapshot of a machine. Such a process takes its disk
 * for current and reuses incarnation ids that have acknowledged later entries, so two of them can fork an arc.
 *
 * <p>The proof is a new process that resumes a {@link LogLineage} before a sequence that this node has seen, or one that a later
 * lineage has replaced. Its frames are dropped, and it is told to give up its data. A process whose memory went back too is no new one,
 * and finds the proof in the {@link HeartbeatEchoes}.
 *
 * <p>A delayed heartbeat can get a process refused that has exited. So only the notice of the process itself tells the peers that have
 * worked with it of a possible fork. See journal/forked-histories.md and rolled-back-watermark.md.
 */
public final class RollbackDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);

    /** The sequence of a lineage that no process may resume. */
    private static final long ENDED = Long.MAX_VALUE;

    private static final int NOTICE_COUNT = 5;
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Scheduler scheduler;
    private final Outbox outbox;
    private final SharedLog log;
    private final HeartbeatEchoes echoes;
    private final Map<String, Long> refusedIncarnations = new HashMap<>();
    private Consumer<String> rollbackListener = _ -> {};
    private ObjLongConsumer<String> forkListener = (_, _) -> {};
    private boolean isRolledBack;

    public RollbackDetector(Scheduler scheduler, Outbox outbox, SharedLog log) {
        this.scheduler = scheduler;
        this.log = log;
        this.outbox = outbox;
        this.echoes = new HeartbeatEchoes(outbox.getIncarnation());
    }

    /** {@code listener} gets the id of a peer that has proven this process to be rolled back. */
    public void setRollbackListener(Consumer<String> listener) {
        rollbackListener = listener;
    }

    /** {@code listener} gets the id and the incarnation of a rolled-back peer whose later state this node has not seen. */
    public void setForkListener(ObjLongConsumer<String> listener) {
        forkListener = listener;
    }

    public HeartbeatEcho createEcho(String peerId) {
        return echoes.createEcho(peerId);
    }

    /** Returns false if this process or the sender of {@code frame} is rolled back. */
    public boolean admitFrame(String peerId, PeerFrame frame) {
        for (PeerMessage message : frame.messages()) {
            if (isRolledBack) {
                return false;
            }
            switch (message) {
                case PeerMessage.Heartbeat heartbeat -> observeHeartbeat(peerId, frame.incarnation(), heartbeat);
                case PeerMessage.RollbackNotice notice -> observeNotice(peerId, frame.incarnation(), notice);
                case PeerMessage.RollbackDetected(long incarnation)
                when incarnation == outbox.getIncarnation() -> announceRollback(peerId);
                default -> {}
            }
        }
        return !isRolledBack && !isRefused(peerId, frame.incarnation());
    }

    private void observeHeartbeat(String peerId, long incarnation, PeerMessage.Heartbeat heartbeat) {
        LogLineage lineage = heartbeat.lineage();
        HeartbeatEcho echo = heartbeat.echo();
        if (lineage == null) {
            return;
        }
        observeLineage(peerId, incarnation, lineage);
        if (echo == null || isRefused(peerId, incarnation)) {
            return;
        }
        if (echoes.provesOwnRollback(peerId, incarnation, echo, log.getLineage().durableSequence())) {
            announceRollback(peerId);
        } else {
            LineageObservation seen = log.getPeerLineages().findObservation(peerId, lineage.id());
            // The process of an ended lineage may only have been paused while a copy of its disk ran.
            echoes.recordEcho(
                    peerId, incarnation, echo, seen == null || seen.sequence() == ENDED ? 0 : seen.sequence());
        }
    }

    private void announceRollback(String witnessId) {
        isRolledBack = true;
        LogLineage lineage = log.getLineage();
        for (String peerId : echoes.listPeerIds()) {
            PeerMessage notice = new PeerMessage.RollbackNotice(lineage, echoes.createEcho(peerId));
            for (int index = 0; index < NOTICE_COUNT; index++) {
                scheduler.schedule(index * NOTICE_INTERVAL_NANOS, () -> outbox.send(peerId, notice));
            }
        }
        scheduler.schedule(NOTICE_COUNT * NOTICE_INTERVAL_NANOS, () -> rollbackListener.accept(witnessId));
    }

    private void observeNotice(String peerId, long incarnation, PeerMessage.RollbackNotice notice) {
        if (isRefused(peerId, incarnation)) {
            return;
        }
        refusedIncarnations.put(peerId, incarnation);
        LineageObservation seen =
                log.getPeerLineages().findObservation(peerId, notice.lineage().id());
        if (seen != null
                && seen.incarnation() == incarnation
                && seen.sequence() <= notice.lineage().durableSequence()
                && !echoes.hasSeenLaterState(peerId, incarnation, notice.echo())) {
            forkListener.accept(peerId, incarnation);
        }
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
