package io.arcstore.node.core;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.PeerMessage.Call;
import io.arcstore.protocol.PeerMessage.CallReply;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Requests between nodes. A call is answered exactly once: with OUTCOME_UNKNOWN after a timeout or a reset. */
public final class PeerCalls {
    private final String nodeId;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final Transport transport;
    private final RequestHandler handler;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    /** Starts at a random value, so that a reply to an earlier incarnation matches no call. */
    private long nextCallId;

    private record PendingCall(String peerId, Consumer<Response> callback) {}

    public PeerCalls(String nodeId, NodePorts ports, Outbox outbox, RequestHandler handler) {
        this.transport = ports.transport();
        this.nodeId = nodeId;
        this.scheduler = ports.scheduler();
        this.outbox = outbox;
        this.handler = handler;
        this.nextCallId = ports.random().nextLong(Long.MAX_VALUE / 2);
    }

    /** Calls a node, possibly this one. {@code callback} never runs before this method returns. */
    public void call(String peerId, Request request, long timeoutNanos, Consumer<Response> callback) {
        long callId = nextCallId++;
        pendingCalls.put(callId, new PendingCall(peerId, callback));
        scheduler.schedule(timeoutNanos, () -> failCall(callId, "did not answer in time"));
        if (peerId.equals(nodeId)) {
            scheduler.defer(() -> handler.handleRequest(
                    request, ReplyChannel.UNBUFFERED, response -> scheduler.defer(() -> complete(callId, response))));
        } else {
            outbox.sendLarge(peerId, new Call(callId, request));
        }
    }

    public void onCall(String peerId, Call call) {
        long callId = call.callId(); // The responder must not retain the request, which can have 16 MiB.
        handler.handleRequest(
                call.request(),
                transport.getReplyChannel(peerId),
                response -> outbox.sendLarge(peerId, new CallReply(callId, response)));
    }

    public void onReply(CallReply reply) {
        complete(reply.callId(), reply.response());
    }

    public void onDisconnected(String peerId) {
        List<Long> callIds = pendingCalls.entrySet().stream()
                .filter(call -> call.getValue().peerId().equals(peerId))
                .map(Map.Entry::getKey)
                .toList();
        callIds.forEach(callId -> failCall(callId, "is not connected"));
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
