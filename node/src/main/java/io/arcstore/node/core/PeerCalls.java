package io.arcstore.node.core;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.PeerMessage.Call;
import io.arcstore.protocol.PeerMessage.CallReply;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.WriteResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Consumer;

/** Requests between nodes. A call is answered exactly once: with OUTCOME_UNKNOWN after a timeout or a reset. */
public final class PeerCalls {
    private static final long MAX_SMALL_STEP_BYTES = 4 << 10;

    private final String nodeId;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final Transport transport;
    private final RequestHandler handler;
    private final LazyTimeouts timeouts;
    private final Long2ObjectMap<PendingCall> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
    /** Starts at a random value, so that a reply to an earlier incarnation matches no call. */
    private long nextCallId;

    private record PendingCall(String peerId, Consumer<Response> callback) {}

    public PeerCalls(String nodeId, NodePorts ports, Outbox outbox, RequestHandler handler) {
        this.transport = ports.transport();
        this.nodeId = nodeId;
        this.scheduler = ports.scheduler();
        this.outbox = outbox;
        this.timeouts = new LazyTimeouts(scheduler);
        this.handler = handler;
        this.nextCallId = ports.random().nextLong(Long.MAX_VALUE / 2);
    }

    /** Calls a node, possibly this one. {@code callback} never runs before this method returns. */
    public void call(String peerId, Request request, long timeoutNanos, Consumer<Response> callback) {
        long callId = nextCallId++;
        pendingCalls.put(callId, new PendingCall(peerId, callback));
        Runnable onTimeout = () -> failCall(callId, "did not answer in time");
        if (request instanceof CommitRequest) {
            timeouts.scheduleTimeout(timeoutNanos, () -> pendingCalls.containsKey(callId), onTimeout);
        } else {
            scheduler.schedule(timeoutNanos, onTimeout);
        }
        if (peerId.equals(nodeId)) {
            scheduler.defer(() -> handler.handleRequest(
                    request, ReplyChannel.UNBUFFERED, response -> scheduler.defer(() -> complete(callId, response))));
        } else {
            sendMessage(peerId, new Call(callId, request), isSmallStep(request));
        }
    }

    public void onCall(String peerId, Call call) {
        long callId = call.callId(); // The responder must not retain the request, which can have 16 MiB.
        handler.handleRequest(
                call.request(),
                transport.getReplyChannel(peerId),
                response -> sendMessage(peerId, new CallReply(callId, response), isSmallAnswer(response)));
    }

    public void onReply(CallReply reply) {
        complete(reply.callId(), reply.response());
    }

    public void onDisconnected(String peerId) {
        List<Long> callIds = pendingCalls.long2ObjectEntrySet().stream()
                .filter(call -> call.getValue().peerId().equals(peerId))
                .map(Long2ObjectMap.Entry::getLongKey)
                .toList();
        callIds.forEach(callId -> failCall(callId, "is not connected"));
    }

    /** The steps of transactions are frequent, so the small ones share the frames of the other messages. */
    private void sendMessage(String peerId, PeerMessage message, boolean isSmall) {
        if (isSmall) {
            outbox.send(peerId, message, MAX_SMALL_STEP_BYTES);
        } else {
            outbox.sendLarge(peerId, message);
        }
    }

    /** Returns whether {@code request} is a step of a transaction that may share its frame. */
    public static boolean isSmallStep(Request request) {
        return switch (request) {
            case CommitRequest.Prepare prepare -> Statement.countBytes(prepare.statements()) <= MAX_SMALL_STEP_BYTES;
            case CommitRequest.Finish finish ->
                finish.keyResults() == null || WriteResult.countBytes(finish.keyResults()) <= MAX_SMALL_STEP_BYTES;
            default -> request instanceof CommitRequest;
        };
    }

    private static boolean isSmallAnswer(Response response) {
        return response instanceof CommitResponse.Prepared vote
                ? WriteResult.countBytes(vote.results()) <= MAX_SMALL_STEP_BYTES
                : response instanceof CommitResponse.Finished
                        || response instanceof CommitResponse.GroupResponses
                        || response instanceof CommitResponse.IntentStatus;
    }

    private void failCall(long callId, String reason) {
        PendingCall call = pendingCalls.get(callId);
        if (call != null) {
            complete(
                    callId,
                    Response.ErrorResponse.of(ErrorCode.OUTCOME_UNKNOWN, "node " + call.peerId() + " " + reason));
        }
    }

    private void complete(long callId, Response response) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.callback().accept(response);
        }
    }
}
