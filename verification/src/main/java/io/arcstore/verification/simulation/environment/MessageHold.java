package io.arcstore.verification.simulation.environment;

import io.arcstore.protocol.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Keeps back the messages that match a filter, at the moment they are sent, until a script releases them. */
public final class MessageHold {
    /** A message between two hosts: a {@link PeerMessage}, or the request or response of a client. */
    public record Envelope(String senderId, String receiverId, Object message) {
        /** Returns whether the message, or the consensus message inside it, is an instance of {@code type}. */
        public boolean carries(Class<?> type) {
            return type.isInstance(message)
                    || (message instanceof PeerMessage.Consensus consensus && type.isInstance(consensus.message()));
        }
    }

    private final Predicate<Envelope> filter;
    private final List<Envelope> envelopes = new ArrayList<>();
    private final List<Runnable> deliveries = new ArrayList<>();
    private boolean isCapturing = true;

    MessageHold(Predicate<Envelope> filter) {
        this.filter = filter;
    }

    public List<Envelope> getHeldMessages() {
        return List.copyOf(envelopes);
    }

    /** Lets new messages pass, and keeps those already held. Never releasing them drops them. */
    public void stopCapturing() {
        isCapturing = false;
    }

    /** Stops capturing, and delivers the held messages in order, even across a partition. */
    public void release() {
        stopCapturing();
        List<Runnable> released = List.copyOf(deliveries);
        deliveries.clear();
        envelopes.clear();
        released.forEach(Runnable::run);
    }

    boolean capture(Envelope envelope, Runnable delivery) {
        if (!isCapturing || !filter.test(envelope)) {
            return false;
        }
        envelopes.add(envelope);
        deliveries.add(delivery);
        return true;
    }
}
