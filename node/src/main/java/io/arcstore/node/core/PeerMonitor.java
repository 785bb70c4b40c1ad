package io.arcstore.node.core;

import io.arcstore.protocol.DelayReport;
import io.arcstore.protocol.HeartbeatEcho;
import io.arcstore.protocol.LogLineage;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.NodeHealth;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage.Heartbeat;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.NodeSpeed;
import io.arcstore.raft.PeerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks liveness per node pair. A peer is reachable while frames flow in both directions and its disk makes progress.
 * A reset connection makes it unreachable at once, and silence after {@link #SILENCE_TIMEOUT_NANOS}.
 *
 * <p>An idle node sends few heartbeats, and answers each one of an active peer. It applies the timeout only from its next
 * activity on, such as the request of a client whose leader is silent. A missing heartbeat also counts as activity.
 */
public final class PeerMonitor {

    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** A peer that only ever replies has lost its timers, and so cannot do the work of a leader. */
    private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For how long the frames between two heartbeats of a peer may postpone its timeouts, unless other links are slow too. */
    private static final long MAX_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** For how long a link counts as slow after it has exceeded {@link #MAX_TRANSIT_NANOS}. */
    private static final long SLOW_LINK_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final long MAX_DETECTION_NANOS = 2 * (ActivityTimer.IDLE_INTERVAL_NANOS + SILENCE_TIMEOUT_NANOS);

    /**
     * How many heartbeats of one peer get a reply between two rounds: twice as many as it sends during an idle interval. Without
     * a limit, a node that has lost its timers would never reach {@link #HEARTBEAT_TIMEOUT_NANOS} on a peer that it does not monitor.
     */
    private static final long MAX_REPLIES_PER_IDLE_ROUND =
            2 * ActivityTimer.IDLE_INTERVAL_NANOS / ActivityTimer.ACTIVE_INTERVAL_NANOS;

    private static final long MAX_REPLIES_PER_ACTIVE_ROUND = 10;

    /** How long a peer is reachable before it is given leaderships, so that a flapping node is not. */
    private static final long STABLE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A peer whose appends take this long is no substitute for a slow disk. */
    private static final long SLOW_DISK_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private static final int LATE_LEADER_SLOW_ROUNDS = 20;

    /** Each of two clocks may be slewed by 500 parts per million. */
    private static final int CLOCK_DRIFT_DIVISOR = 1000;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);

    private final String ownId;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final ActivityTimer activity;
    private final long demotionNanos;
    private final Supplier<LogLineage> lineageSource;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final SlowNodeDetector detector = new SlowNodeDetector();
    private BiConsumer<String, Boolean> listener = (peerId, hasRestarted) -> {};
    private Function<String, @Nullable HeartbeatEcho> echoSource = _ -> null;
    private NodeHealth ownHealth = NodeHealth.HEALTHY;
    private long lastRoundNanos;
    private boolean wasIdle;

    private static final class Peer {
        final String id;
        final LeadershipReturn leadershipReturn = new LeadershipReturn();
        PeerState state = PeerState.UNREACHABLE;
        NodeHealth health = NodeHealth.HEALTHY;
        LinkDelay link = new LinkDelay();
        long reachabilityChangeNanos;
        long lastFrameNanos;
        /** Unlike {@link #lastFrameNanos}, it does not move when the timeouts restart. */
        long lastHeardNanos;

        long lastHeartbeatNanos;
        long transitSinceHeartbeatNanos;
        long slowLinkDeadlineNanos;
        long incarnation;
        long leadershipDigest;
        long heartbeatsSinceRound;
        int presumedSlowRoundCount;
        boolean isSharingArc;
        boolean isHeard;
        boolean wasSlow;
        boolean wasLost;
        boolean isHearingThisNode;

        Peer(String id, long nowNanos) {
            this.id = id;
            this.reachabilityChangeNanos = nowNanos;
            this.slowLinkDeadlineNanos = nowNanos;
        }

        boolean isMeasured() {
            return isSharingArc && state.isReachable() && link.findReport() != null;
        }

        boolean canTakeOver() {
            DelayReport report = link.findReport();
            return state.isReachable() && (report == null || report.disk().rareMicros() < SLOW_DISK_MICROS);
        }

        boolean isSlow() {
            DelayReport report = link.findReport();
            return presumedSlowRoundCount > 0 || (report != null && report.isSlow());
        }
    }

    public PeerMonitor(
            String ownId,
            Scheduler scheduler,
            Outbox outbox,
            ActivityTimer activity,
            long demotionNanos,
            Supplier<LogLineage> lineageSource) {
        this.lineageSource = lineageSource;
        this.ownId = ownId;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.activity = activity;
        this.demotionNanos = demotionNanos;
    }

    /** Sets the listener for each change of a {@link PeerState}; its second argument says whether the peer has restarted. */
    public void setListener(BiConsumer<String, Boolean> newListener) {
        listener = newListener;
    }

    /** {@code source} creates the echo of each heartbeat from the id of its receiver. */
    public void setEchoSource(Function<String, @Nullable HeartbeatEcho> source) {
        echoSource = source;
    }

    public PeerState getState(String peerId) {
        Peer peer = peers.get(peerId);
        return peer == null ? PeerState.UNREACHABLE : peer.state;
    }

    /** Returns the state for the arc {@code arcId}, in which a recovered peer is not stable until it is that arc's turn. */
    public PeerState getState(String peerId, long arcId) {
        Peer peer = peers.get(peerId);
        if (peer == null) {
            return PeerState.UNREACHABLE;
        }
        boolean isWaiting =
                peer.state == PeerState.STABLE && (peer.isSlow() || !peer.leadershipReturn.admitsArc(arcId));
        return isWaiting ? PeerState.REACHABLE : peer.state;
    }

    /** Returns what {@code nodeId}, which may be this node, has last concluded about itself, or SLOW after {@link #recordLateLeader}. */
    public NodeSpeed getSpeed(String nodeId) {
        if (nodeId.equals(ownId)) {
            return detector.isSlow() ? NodeSpeed.SLOW : NodeSpeed.NORMAL;
        }
        Peer peer = peers.get(nodeId);
        if (peer == null || peer.link.findReport() == null) {
            return NodeSpeed.UNKNOWN;
        }
        return peer.isSlow() ? NodeSpeed.SLOW : NodeSpeed.NORMAL;
    }

    public boolean isSlow(String nodeId) {
        return getSpeed(nodeId) == NodeSpeed.SLOW;
    }

    /**
     * Ends a round of measurements, and returns whether a leader on this node may now have a new reason for a transfer.
     *
     * @param isApplyingBlocked whether committed entries wait for the store, which counts as a wait of a whole round
     */
    public boolean measureDelays(long maxSyncNanos, boolean isApplyingBlocked) {
        List<LinkDelay> links = new ArrayList<>();
        boolean hasChanged = false;
        for (Peer peer : peers.values()) {
            if (peer.isMeasured()) {
                links.add(peer.link);
            }
            peer.presumedSlowRoundCount = Math.max(0, peer.presumedSlowRoundCount - 1);
            hasChanged |= peer.isSharingArc && advanceLeadershipReturn(peer);
        }
        long diskNanos = Math.max(maxSyncNanos, isApplyingBlocked ? ActivityTimer.ACTIVE_INTERVAL_NANOS : 0);
        boolean wasSlow = detector.isSlow();
        detector.recordLoopLag(activity.getLastLagMicros());
        detector.completeRound(links, TimeUnit.NANOSECONDS.toMicros(diskNanos));
        return hasChanged || detector.isSlow() != wasSlow;
    }

    public NodeDelays collectDelays() {
        List<NodeDelays.RoundTrip> roundTrips = peers.values().stream()
                .filter(Peer::isMeasured)
                .map(peer -> new NodeDelays.RoundTrip(
                        peer.id, peer.link.roundTrips.getTail(1).frequentMicros()))
                .toList();
        return new NodeDelays(detector.isSlow(), activity.computeLagMicros(), detector.getDiskMicros(), roundTrips);
    }

    /** Treats a peer that was deposed as a late leader as slow, until it has had the time to reach its own verdict. */
    public void recordLateLeader(String peerId) {
        Peer peer = getPeer(peerId);
        peer.presumedSlowRoundCount = LATE_LEADER_SLOW_ROUNDS;
        peer.leadershipReturn.recordSlowness(scheduler.getNanos());
    }

    /** Returns a lower bound of the monotonic clock of the reachable {@code peerId} after {@code delayMillis}, by its last frame. */
    public long predictClockMillis(String peerId, long delayMillis) {
        long peerMicros = TimeUnit.NANOSECONDS.toMicros(scheduler.getNanos())
                - getPeer(peerId).link.getLastLagMicros();
        return Math.floorDiv(peerMicros, TimeUnit.MILLISECONDS.toMicros(1))
                + delayMillis
                - Math.abs(delayMillis) / CLOCK_DRIFT_DIVISOR;
    }

    /** Returns the unreachable peers that share an arc with this node. Other peers get no heartbeats. */
    public List<String> listUnreachablePeerIds() {
        return peers.values().stream()
                .filter(peer -> peer.isSharingArc && !peer.state.isReachable())
                .map(peer -> peer.id)
                .toList();
    }

    /** Returns whether every peer that shares an arc is reachable and has a fast disk, so that no arc needs this node. */
    public boolean canPeersTakeOver() {
        return peers.values().stream().allMatch(peer -> !peer.isSharingArc || peer.canTakeOver());
    }

    public NodeHealth getOwnHealth() {
        return ownHealth;
    }

    /** Returns whether the peer is reachable and not stopping, so that it can soon be given a leadership. */
    public boolean isStaying(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.state.isReachable() && !peer.health.isStopping();
    }

    public boolean isDiskCritical(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.health.isDiskCritical();
    }

    public boolean isDiskFull(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.state.isReachable() && peer.health.isDiskFull();
    }

    /**
     * Sends a heartbeat to each peer that shares an arc, and runs the timeouts.
     *
     * @param leadershipDigests the digest for each such peer
     */
    public void sendHeartbeats(Map<String, Long> leadershipDigests, NodeHealth health) {
        long nowNanos = scheduler.getNanos();
        // After a pause of this process, the frames that the peers sent meanwhile are still unread.
        boolean wasPaused = nowNanos - lastRoundNanos > 2 * ActivityTimer.ACTIVE_INTERVAL_NANOS;
        boolean isIdle = activity.isIdle();
        boolean restartsTimeouts = !isIdle && (wasIdle || wasPaused);
        lastRoundNanos = nowNanos;
        wasIdle = isIdle;
        ownHealth = health;
        leadershipDigests.keySet().forEach(this::getPeer);
        for (Peer peer : List.copyOf(peers.values())) {
            if (restartsTimeouts) {
                peer.lastFrameNanos = nowNanos;
                peer.lastHeartbeatNanos = nowNanos;
            }
            peer.heartbeatsSinceRound = 0;
            checkSilence(peer, isIdle, nowNanos);
            if (leadershipDigests.containsKey(peer.id) && !peer.isSharingArc) {
                peer.reachabilityChangeNanos = nowNanos;
            }
            peer.isSharingArc = leadershipDigests.containsKey(peer.id);
            peer.leadershipDigest = leadershipDigests.getOrDefault(peer.id, 0L);
            updateState(peer, false);
            if (peer.isSharingArc) {
                sendHeartbeat(peer);
            }
        }
    }

    public void onFrame(String peerId, PeerFrame frame) {
        Peer peer = getPeer(peerId);
        peer.lastFrameNanos = scheduler.getNanos();
        peer.lastHeardNanos = peer.lastFrameNanos;
        boolean hasRestarted = peer.incarnation != 0 && peer.incarnation != frame.incarnation();
        peer.incarnation = frame.incarnation();
        if (hasRestarted) {
            peer.isHearingThisNode = false;
            peer.link = new LinkDelay();
        }
        if (frame.sentMicros() != PeerFrame.NO_TIME) {
            peer.link.recordFrame(TimeUnit.NANOSECONDS.toMicros(peer.lastFrameNanos) - frame.sentMicros());
        }
        if (!peer.isHeard || hasRestarted) {
            peer.isHeard = true;
            updateState(peer, hasRestarted);
            if (peer.isSharingArc) {
                sendHeartbeat(peer);
            }
        }
    }

    /**
     * Postpones the timeouts of a peer whose heartbeats have waited behind a frame for another {@code transitNanos}. It makes
     * no peer reachable, because only a complete frame shows the history and the incarnation of its sender.
     *
     * <p>Beyond {@link #MAX_TRANSIT_NANOS} the timeouts run, so that a node with a faster link takes the leaderships. If the link
     * of another peer has been as slow, a further election would only repeat the transfer, and there is no limit.
     */
    public void onFrameProgress(String peerId, long transitNanos) {
        Peer peer = peers.get(peerId);
        if (peer == null) {
            return;
        }
        long nowNanos = scheduler.getNanos();
        peer.transitSinceHeartbeatNanos = peer.isSharingArc ? peer.transitSinceHeartbeatNanos + transitNanos : 0;
        if (peer.transitSinceHeartbeatNanos > MAX_TRANSIT_NANOS) {
            peer.slowLinkDeadlineNanos = nowNanos + SLOW_LINK_EXPIRY_NANOS;
            if (peers.values().stream()
                    .noneMatch(other -> other != peer && other.slowLinkDeadlineNanos - nowNanos > 0)) {
                return;
            }
        }
        if (peer.isHeard) {
            peer.lastFrameNanos = nowNanos;
            peer.lastHeardNanos = nowNanos;
            peer.lastHeartbeatNanos += Math.min(transitNanos, nowNanos - peer.lastHeartbeatNanos);
        }
    }

    public void onHeartbeat(String peerId, Heartbeat heartbeat) {
        Peer peer = getPeer(peerId);
        peer.isHearingThisNode = heartbeat.isReceiving();
        peer.health = heartbeat.health();
        peer.link.recordReport(heartbeat.delays());
        peer.lastHeartbeatNanos = peer.lastFrameNanos;
        peer.transitSinceHeartbeatNanos = 0;
        updateState(peer, false);
        long maxReplies = activity.isIdle() ? MAX_REPLIES_PER_IDLE_ROUND : MAX_REPLIES_PER_ACTIVE_ROUND;
        if (heartbeat.isPeriodic() && !isMonitoring(peer) && ++peer.heartbeatsSinceRound <= maxReplies) {
            sendHeartbeat(peer);
        }
    }

    public void onDisconnected(String peerId) {
        Peer peer = getPeer(peerId);
        peer.isHeard = false;
        updateState(peer, false);
    }

    private Peer getPeer(String peerId) {
        Peer peer = peers.get(peerId);
        if (peer == null) {
            peer = new Peer(peerId, scheduler.getNanos());
            peers.put(peerId, peer);
        }
        return peer;
    }

    /** Returns whether the peer may take leaderships that it could not take before. */
    private boolean advanceLeadershipReturn(Peer peer) {
        boolean isSlow = peer.state.isReachable() && peer.isSlow();
        boolean hasRecovered = peer.wasSlow && !isSlow;
        peer.wasSlow = isSlow;
        if (isSlow) {
            peer.leadershipReturn.recordSlowness(scheduler.getNanos());
        }
        return peer.leadershipReturn.advance(scheduler.getNanos()) || hasRecovered;
    }

    private void checkSilence(Peer peer, boolean isIdle, long nowNanos) {
        long silenceNanos = nowNanos - peer.lastFrameNanos;
        if (!isIdle || !peer.isSharingArc) {
            peer.isHearingThisNode &=
                    !peer.isSharingArc || nowNanos - peer.lastHeartbeatNanos < HEARTBEAT_TIMEOUT_NANOS;
            peer.isHeard &= silenceNanos < SILENCE_TIMEOUT_NANOS;
            // Without a shared arc the silence is mutual, so the next frame does not show that the peer hears this
            // node.
            peer.isHearingThisNode &= peer.isHeard || peer.isSharingArc;
        } else if (peer.isHeard && silenceNanos >= ActivityTimer.IDLE_INTERVAL_NANOS + SILENCE_TIMEOUT_NANOS) {
            activity.recordActivity();
        }
    }

    /** Returns whether the peer gets heartbeats at the interval of an active node. */
    private boolean isMonitoring(Peer peer) {
        return peer.isSharingArc && !activity.isIdle();
    }

    private void sendHeartbeat(Peer peer) {
        DelayReport delays = detector.createReport(peer.link);
        outbox.send(
                peer.id,
                new Heartbeat(
                        isMonitoring(peer),
                        peer.isHeard,
                        ownHealth,
                        peer.leadershipDigest,
                        delays,
                        lineageSource.get(),
                        echoSource.apply(peer.id)));
    }

    private void updateState(Peer peer, boolean hasRestarted) {
        long nowNanos = scheduler.getNanos();
        boolean isReachable = peer.isHeard && peer.isHearingThisNode && !peer.health.isDiskStalled();
        if (isReachable != peer.state.isReachable()) {
            // The absence counts from the last frame, because an idle node notices it several seconds later.
            peer.reachabilityChangeNanos =
                    isReachable ? nowNanos : Math.max(peer.lastHeardNanos, nowNanos - MAX_DETECTION_NANOS);
            if (isReachable && peer.wasLost) {
                peer.leadershipReturn.postponeUntil(nowNanos + STABLE_AFTER_NANOS);
            }
            peer.wasLost = !isReachable && peer.isSharingArc;
            if (peer.isSharingArc) {
                LOGGER.info("peer {} is {}", peer.id, isReachable ? "reachable" : "unreachable");
            }
        }
        long ageNanos = nowNanos - peer.reachabilityChangeNanos;
        PeerState state;
        if (isReachable) {
            state = ageNanos >= STABLE_AFTER_NANOS && !peer.health.isStopping()
                    ? PeerState.STABLE
                    : PeerState.REACHABLE;
        } else {
            state = ageNanos >= demotionNanos && peer.isSharingArc ? PeerState.DEMOTABLE : PeerState.UNREACHABLE;
        }
        if (state != peer.state || hasRestarted) {
            peer.state = state;
            if (peer.isSharingArc) {
                activity.recordActivity();
            }
            listener.accept(peer.id, hasRestarted);
        }
    }
}
