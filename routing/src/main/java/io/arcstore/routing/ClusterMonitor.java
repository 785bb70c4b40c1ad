package io.arcstore.routing;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.SignedPosition;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refreshes the topology, scores peers and pings unhealthy ones. Calls trigger all of that, so an idle router sends nothing. */
final class ClusterMonitor {
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long OUTAGE_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long IN_PROGRESS = Long.MAX_VALUE;

    private final Dispatcher dispatcher;
    private final RouteTable table;
    private final LatencyBaseline baseline = new LatencyBaseline();
    private final RandomGenerator random;
    private long nextRefreshNanos;
    private int fruitlessRefreshCount;

    ClusterMonitor(Dispatcher dispatcher, RouteTable table, RandomGenerator random) {
        this.dispatcher = dispatcher;
        this.table = table;
        this.random = random;
    }

    void fetchTopology(long timeoutNanos, Consumer<Topology> onSuccess, Consumer<ArcstoreException> onFailure) {
        dispatcher.start(
                new TopologyCall(dispatcher, table, this, orderPeers(true), timeoutNanos, onSuccess, onFailure));
    }

    /**
     * Asks a random member for a newer topology, since the connected ones may all be isolated from the controller. A seed that has
     * left the cluster is asked only for a call.
     */
    void pollTopology(long timeoutNanos) {
        List<Peer> peers = orderPeers(false);
        Topology known = table.findTopology();
        if (known == null) {
            pollAnyPeer(peers, timeoutNanos);
            return;
        }
        Set<String> addresses =
                known.getCluster().members().stream().map(Member::address).collect(Collectors.toSet());
        peers.removeIf(peer -> !addresses.contains(peer.address));
        // A peer counts as down until it answers, and an idle router has no call that would ask it.
        peers.stream()
                .skip(1)
                .filter(peer -> peer.isDown() || peer.isSilent())
                .findFirst()
                .ifPresent(peer -> pollPeer(peer, timeoutNanos, () -> {}));
        // No hedge: a connected node would always answer before the handshake of a slow link has ended.
        peers.stream()
                .findFirst()
                .ifPresent(peer -> pollPeer(peer, timeoutNanos, () -> {
                    Collections.rotate(peers, -1);
                    pollAnyPeer(peers, timeoutNanos);
                }));
    }

    private void pollPeer(Peer peer, long timeoutNanos, Runnable onFailure) {
        dispatcher.startPoll(new DirectCall(dispatcher, peer, table.createTopologyRequest(), timeoutNanos, response -> {
            if (response instanceof Response.TopologyResult result) {
                acceptDelta(peer, result.delta());
                if (peer.mismatchReason == null) {
                    return;
                }
            }
            onFailure.run();
        }));
    }

    private void pollAnyPeer(List<Peer> peers, long timeoutNanos) {
        dispatcher.startPoll(
                new TopologyCall(dispatcher, table, this, peers, timeoutNanos, topology -> {}, failure -> {}));
    }

    /** After a refusal, most of the answers decide: one node may have missed a rotation, or a revocation. */
    void resolveToken(
            CredentialRequest.ResolveToken request,
            long timeoutNanos,
            Consumer<AccessToken> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        dispatcher.start(
                new AnyNodeCall(dispatcher, "the permissions of the token", orderPeers(true), timeoutNanos, onFailure) {
                    private final Set<Peer> acceptingPeers = new HashSet<>();

                    @Override
                    boolean isTokenRefusalFinal() {
                        return countRefusingPeers() > acceptingPeers.size() + 1;
                    }

                    @Override
                    Request createRequest() {
                        return request;
                    }

                    @Override
                    void onResult(Peer peer, Response response) {
                        if (response instanceof CredentialResponse.Permissions permissions) {
                            acceptingPeers.add(peer);
                            if (acceptingPeers.size() > countRefusingPeers()) {
                                dispatcher.finish(this);
                                onSuccess.accept(permissions.token());
                            } else {
                                skipPeer(peer + " accepts the token");
                            }
                        }
                    }
                });
    }

    /** Like {@link #refreshTopology}, at a lower rate. */
    void refreshTopologyInOutage(long nowNanos) {
        if (nowNanos - (OUTAGE_REFRESH_INTERVAL_NANOS - REFRESH_INTERVAL_NANOS) >= nextRefreshNanos) {
            refreshTopology(null, nowNanos);
        }
    }

    /** Starts a refresh unless one is running or has just ended. {@code source} is known to have a newer epoch. */
    void refreshTopology(@Nullable Peer source, long nowNanos) {
        if (nowNanos < nextRefreshNanos) {
            return;
        }
        nextRefreshNanos = IN_PROGRESS;
        // The connected nodes may all be removed or cut off, so every fourth fruitless refresh asks any member or seed.
        List<Peer> peers = orderPeers(fruitlessRefreshCount % 4 != 3);
        if (source != null) {
            peers.remove(source);
            peers.add(0, source);
        }
        long oldEpoch = table.getEpoch();
        Runnable onEnd = () -> {
            fruitlessRefreshCount = table.getEpoch() > oldEpoch ? 0 : fruitlessRefreshCount + 1;
            nextRefreshNanos = dispatcher.getNanos() + REFRESH_INTERVAL_NANOS;
        };
        dispatcher.start(new TopologyCall(
                dispatcher,
                table,
                this,
                peers,
                REFRESH_TIMEOUT_NANOS,
                topology -> onEnd.run(),
                failure -> onEnd.run()));
    }

    /**
     * Returns whether the pending {@code attempt} is late, which {@code score} then records. It is late after
     * {@code delayNanos}, or together with an older attempt on a connection that has become silent.
     */
    boolean checkLateness(Attempt attempt, TailScore score, long delayNanos, long nowNanos) {
        Peer peer = attempt.peer;
        if (!attempt.isLate()
                && dispatcher.isSweeping()
                && (nowNanos - attempt.sentNanos >= delayNanos || peer.hasBecomeSilentAfter(attempt.sentNanos))) {
            attempt.markLate(score);
            boolean wasSilent = peer.isSilent();
            peer.onLateAttempt(attempt.sentNanos, nowNanos);
            if (peer.isSilent() && !wasSilent) {
                dispatcher.wakeCallsAt(peer);
            }
            pingIfUnhealthy(peer, nowNanos);
        }
        return attempt.isLate();
    }

    void recordRead(Attempt attempt, long nowNanos) {
        long latencyNanos = nowNanos - attempt.sentNanos;
        attempt.peer.recordSlowness(attempt.peer.readScore, baseline.getSlowness(latencyNanos), nowNanos);
        baseline.recordRead(latencyNanos, nowNanos);
    }

    /** Records an answer from memory. */
    void recordProbe(Peer peer, long latencyNanos, long nowNanos) {
        peer.recordSlowness(peer.probeScore, baseline.getSlowness(latencyNanos), nowNanos);
    }

    void pingIfUnhealthy(Peer peer, long nowNanos) {
        if (peer.admitPing(nowNanos)) {
            ping(peer, nowNanos);
        }
    }

    /** Sends a request that a node answers from memory, unless one is pending or has just ended. */
    void ping(Peer peer, long nowNanos) {
        if (nowNanos < peer.nextPingNanos) {
            return;
        }
        peer.nextPingNanos = IN_PROGRESS;
        Request request = peer.isReportedSlow && !peer.isDown()
                ? new Request.Probe(Arc.CONTROLLER_ID, null)
                : table.createTopologyRequest();
        dispatcher.start(new DirectCall(dispatcher, peer, request, PING_TIMEOUT_NANOS, response -> {
            long endNanos = dispatcher.getNanos();
            peer.nextPingNanos = endNanos + (peer.isDown() ? RECONNECT_INTERVAL_NANOS : PING_INTERVAL_NANOS);
            if (response instanceof Response.TopologyResult result) {
                acceptDelta(peer, result.delta());
            } else if (response instanceof Response.ProbeResult result) {
                peer.isReportedSlow = result.isNodeSlow();
            } else {
                return;
            }
            recordProbe(peer, endNanos - nowNanos, endNanos);
        }));
    }

    /** Applies the answer of {@code peer}. A node that may have an old disk is told what this client has seen, and one of another cluster or on a fork gets no request. */
    void acceptDelta(Peer peer, TopologyDelta delta) {
        table.applyDelta(delta);
        Topology known = table.getTopology();
        History history = delta.cluster() == null
                ? null
                : new History(delta.epoch(), delta.cluster().recoveries());
        peer.mismatchReason = table.describeMismatch(peer, delta.clusterId(), history);
        if (delta.clusterId().equals(known.getClusterId())
                && (peer.mismatchReason != null || delta.epoch() < known.getEpoch())) {
            SignedHistory signed = table.findSignedHistory();
            Request report = signed != null && signed.history().epoch() >= known.getEpoch()
                    ? new Request.ReportHistory(signed.clusterId(), signed.history(), signed.signature())
                    : new Request.ReportHistory(known.getClusterId(), known.getHistory());
            dispatcher.startPoll(new DirectCall(dispatcher, peer, report, PING_TIMEOUT_NANOS, response -> {}));
        }
    }

    /** Reports the last write to the owners of its arc, which may have lost it. Returns the error that {@code refusal} stands for. */
    Response.ErrorResponse reportRefusedPosition(Arc arc, Response.PositionRefusal refusal, long nowNanos) {
        SignedPosition write = table.getSeenPositions().findLastWrite(arc);
        Route route = table.getRoute(arc);
        if (write != null && nowNanos >= route.nextReportNanos) {
            route.nextReportNanos = nowNanos + PING_TIMEOUT_NANOS;
            Placement written =
                    table.getTopology().findPlacement(write.position().arcId());
            Request report = new Request.ReportPosition(write, /* isVerified= */ false);
            for (Peer owner : table.getCandidates(written == null ? route : table.getRoute(written.arc()))) {
                dispatcher.startPoll(new DirectCall(dispatcher, owner, report, PING_TIMEOUT_NANOS, response -> {}));
            }
        }
        return Response.ErrorResponse.of(
                refusal.isApplied() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                "arc " + arc.id()
                        + " lacks writes that this client has seen, so its owners may run on old copies of their disks;"
                        + " see 'arcstore status', and restart the client if those disks are the valid ones");
    }

    private List<Peer> orderPeers(boolean prefersConnected) {
        List<Peer> peers = table.listPeers();
        for (int index = peers.size() - 1; index > 0; index--) {
            Collections.swap(peers, index, random.nextInt(index + 1));
        }
        peers.sort(Comparator.comparingInt(
                peer -> peer.isDown() || peer.isSilent() ? 2 : prefersConnected && peer.isConnected() ? 0 : 1));
        return peers;
    }
}
