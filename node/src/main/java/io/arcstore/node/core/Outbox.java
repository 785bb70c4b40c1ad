package io.arcstore.node.core;

import io.arcstore.model.Topology;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.Urgency;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Collects the messages of one iteration of the event loop into one frame per peer. It drops those that the
 * cluster version has not enabled, because a peer on the previous release would close the connection.
 */
public final class Outbox {
    /** A frame is sent at once when its bulk data reaches this size, which keeps it below the limit of the transport. */
    private static final long MAX_FRAME_PAYLOAD_BYTES = 4 << 20;

    /** The longest wait of a message that is to be sent {@link Urgency#SOON}. */
    private static final long MAX_SOON_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Transport transport;
    private final Scheduler scheduler;
    private final TopologyCache topology;
    private final Counters counters;
    private final long incarnation;
    private final DeferredTask flushTask;
    private final DeferredTask delayedFlushTask;
    private final Map<String, PendingFrame> frames = new LinkedHashMap<>();

    private static final class PendingFrame {
        final List<PeerMessage> messages = new ArrayList<>();
        long payloadBytes;
        /** That of the most urgent message. */
        Urgency urgency = Urgency.DEFERRED;
    }

    /** {@code flushTask} must call {@link #flush}, after every other part of the node has added its messages. */
    public Outbox(NodePorts ports, TopologyCache topology, Counters counters, DeferredTask flushTask) {
        this.transport = ports.transport();
        this.scheduler = ports.scheduler();
        this.incarnation = ports.random().nextLong(1, Long.MAX_VALUE);
        this.topology = topology;
        this.counters = counters;
        this.flushTask = flushTask;
        this.delayedFlushTask = new DeferredTask(scheduler, MAX_SOON_DELAY_NANOS, () -> transmitFrames(Urgency.SOON));
    }

    public void send(String peerId, PeerMessage message) {
        send(peerId, message, 0);
    }

    /** Sends a message that carries about {@code payloadBytes} of documents or log entries. */
    public void send(String peerId, PeerMessage message, long payloadBytes) {
        send(peerId, message, payloadBytes, Urgency.IMMEDIATE);
    }

    public void send(String peerId, PeerMessage message, long payloadBytes, Urgency urgency) {
        if (!topology.isEnabled(message)) {
            return;
        }
        PendingFrame frame = frames.computeIfAbsent(peerId, ignored -> new PendingFrame());
        frame.messages.add(message);
        frame.payloadBytes += payloadBytes;
        if (urgency.compareTo(frame.urgency) < 0) {
            frame.urgency = urgency;
        }
        if (frame.payloadBytes >= MAX_FRAME_PAYLOAD_BYTES) {
            frames.remove(peerId);
            transmit(peerId, frame);
        } else if (urgency == Urgency.IMMEDIATE) {
            flushTask.request();
        } else if (frame.urgency == Urgency.SOON) {
            delayedFlushTask.request();
        }
    }

    /** Sends a message of any size in a frame that ends with it. */
    public void sendLarge(String peerId, PeerMessage message) {
        send(peerId, message, MAX_FRAME_PAYLOAD_BYTES);
    }

    /** Returns the random number that identifies this process in its frames. */
    public long getIncarnation() {
        return incarnation;
    }

    /** Returns whether a frame goes to {@code peerId} in this iteration anyway. */
    public boolean hasMessagesFor(String peerId) {
        PendingFrame frame = frames.get(peerId);
        return frame != null && frame.urgency == Urgency.IMMEDIATE;
    }

    public void requestFlush() {
        flushTask.request();
    }

    public void flush() {
        transmitFrames(Urgency.IMMEDIATE);
    }

    private void transmitFrames(Urgency urgency) {
        var iterator = frames.entrySet().iterator();
        while (iterator.hasNext()) {
            Map.Entry<String, PendingFrame> entry = iterator.next();
            if (entry.getValue().urgency == urgency) {
                transmit(entry.getKey(), entry.getValue());
                iterator.remove();
            }
        }
    }

    private void transmit(String peerId, PendingFrame frame) {
        counters.increment(Counter.PEER_FRAMES_SENT);
        Topology current = topology.get();
        transport.send(
                peerId,
                new PeerFrame(
                        current.getClusterId(),
                        incarnation,
                        current.getEpoch(),
                        frame.messages,
                        current.getHistory().getRecoveryId(),
                        TimeUnit.NANOSECONDS.toMicros(scheduler.getNanos())));
    }
}
