package io.arcstore.controller;

import io.arcstore.model.Topology;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.EncodedStatus;
import io.arcstore.protocol.PeerMessage.StatusBatch;
import io.arcstore.protocol.PeerMessage.StatusQuery;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes status queries down the {@link MemberTree}, and streams the answers back along the same edges. No answer waits
 * for another, and a relay itself queries the children of a child that is silent.
 *
 * <p>Every answer is fresh: a node collects its status after it has received the random id of the poll, and relays never
 * move a status to another poll. Answers may be lost or duplicated.
 */
public final class StatusRelay {
    static final long BYPASS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long POLL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ControllerHost host;
    private final Map<Long, RelayedPoll> polls = new HashMap<>();

    public StatusRelay(ControllerHost host) {
        this.host = host;
    }

    public void onQuery(String requesterId, StatusQuery query) {
        Consumer<List<EncodedStatus>> sink =
                statuses -> host.sendMessage(requesterId, new StatusBatch(query.pollId(), statuses));
        if (polls.containsKey(query.pollId())) {
            // The subtree answers through the first requester. This answer keeps the second from bypassing this node.
            sink.accept(List.of(encodeStatus(host.getNodeStatus())));
        } else {
            new RelayedPoll(query, sink).start(host.getTree().listChildren(host.getNodeId()));
        }
    }

    public void onTopologyChanged() {
        polls.values().forEach(RelayedPoll::answerIfCaughtUp);
    }

    public void onBatch(StatusBatch batch) {
        RelayedPoll poll = polls.get(batch.pollId());
        if (poll != null) {
            batch.statuses().forEach(poll::addStatus);
        }
    }

    /** Queries all members from the root. A member below {@code expectedEpoch} answers again when it has that epoch. */
    void queryMembers(long expectedEpoch, Consumer<List<EncodedStatus>> sink) {
        new RelayedPoll(new StatusQuery(host.getRandom().nextLong(), expectedEpoch), sink)
                .start(host.getTree().listLeaderChildren(host.getNodeId()));
    }

    /** Collects a fresh status of every member, and runs {@code evaluation} on a worker thread. */
    <T> void pollMembers(
            Topology topology,
            long expectedEpoch,
            Function<Collection<Response.NodeStatus>, T> evaluation,
            Consumer<T> callback) {
        Consumer<List<EncodedStatus>> onComplete = statuses -> host.compute(
                () -> evaluation.apply(
                        statuses.stream().map(StatusRelay::decodeStatus).toList()),
                callback);
        new StatusPoll(host, topology, expectedEpoch, onComplete).start(this);
    }

    static EncodedStatus encodeStatus(Response.NodeStatus status) {
        return new EncodedStatus(
                status.nodeId(),
                status.epoch(),
                Codec.of(Response.NodeStatus.class).encode(status));
    }

    static Response.NodeStatus decodeStatus(EncodedStatus status) {
        return Codec.of(Response.NodeStatus.class).decode(status.body());
    }

    private final class RelayedPoll {
        private final StatusQuery query;
        private final DeferredTask batchTask;
        private final Set<String> answeredNodeIds = new HashSet<>();
        private final List<EncodedStatus> batch = new ArrayList<>();
        private boolean isExpired;
        private boolean wasBehind;

        RelayedPoll(StatusQuery query, Consumer<List<EncodedStatus>> sink) {
            this.query = query;
            batchTask = new DeferredTask(host.getScheduler(), BATCH_DELAY_NANOS, () -> {
                sink.accept(List.copyOf(batch));
                batch.clear();
            });
        }

        void start(List<String> childIds) {
            polls.put(query.pollId(), this);
            host.getScheduler().schedule(POLL_LIFETIME_NANOS, () -> {
                isExpired = true;
                polls.remove(query.pollId());
            });
            childIds.forEach(this::querySubtree);
            addStatus(encodeStatus(host.getNodeStatus()));
            wasBehind = isBehind();
        }

        void addStatus(EncodedStatus status) {
            answeredNodeIds.add(status.nodeId());
            batch.add(status);
            batchTask.request();
        }

        private void querySubtree(String nodeId) {
            if (answeredNodeIds.contains(nodeId)) {
                return;
            }
            host.sendMessage(nodeId, query);
            host.getScheduler().schedule(BYPASS_DELAY_NANOS, () -> {
                if (!answeredNodeIds.contains(nodeId) && !isExpired) {
                    host.getTree().listChildren(nodeId).forEach(this::querySubtree);
                }
            });
        }

        void answerIfCaughtUp() {
            if (wasBehind && !isBehind()) {
                wasBehind = false;
                addStatus(encodeStatus(host.getNodeStatus()));
            }
        }

        private boolean isBehind() {
            return host.getTopology().getEpoch() < query.expectedEpoch();
        }
    }
}
