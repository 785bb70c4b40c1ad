package io.arcstore.controller;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides each next placement epoch. Every node has one, and it acts only while its node leads the controller's arc.
 *
 * <p>The controller moves no data. It writes placement operations into the topology, the leaders of the arcs carry them out and report
 * their new descriptors, and it folds those into the next epoch. All that must survive a failover is in the topology, so
 * each period of leadership starts with a fresh {@link ControllerSession}.
 */
public final class Controller {
    /** Reports and plans are batched into at most one epoch per tick. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The time to the next tick while a large change is spread over several epochs. */
    private static final long BUSY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The time to the next tick while a caller waits for fences. */
    private static final long AWAITED_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ControllerHost host;
    private final StatusRelay statusRelay;
    private @Nullable ControllerSession session;

    public Controller(ControllerHost host, StatusRelay statusRelay) {
        this.host = host;
        this.statusRelay = statusRelay;
    }

    /** Starts a session if this node has become the leader. Only a session has a timer. */
    public void startIfLeading() {
        updateSession();
    }

    /** Handles any request but {@link ControllerRequest.ConfirmTopology}, which the node answers itself. */
    public void onRequest(ControllerRequest request, Consumer<Response> responder) {
        ControllerSession current = updateSession();
        if (current == null) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.NOT_OWNER, "node " + host.getNodeId() + " does not lead the controller"));
        } else {
            current.onRequest(request, responder);
        }
    }

    /** Counts the zones that are down and wait for an operator's decision. Only the leader knows any. */
    public int countZoneOutages() {
        return session == null ? 0 : session.countZoneOutages();
    }

    private void scheduleTick(ControllerSession ticked, long delayNanos) {
        host.getScheduler().schedule(delayNanos, () -> {
            if (ticked.equals(updateSession())) {
                boolean hasMoreWork = ticked.tick();
                scheduleTick(
                        ticked, hasMoreWork ? BUSY_TICK_NANOS : ticked.hasWaiters() ? AWAITED_TICK_NANOS : TICK_NANOS);
            }
        });
    }

    private @Nullable ControllerSession updateSession() {
        if (session != null && !session.isLeading()) {
            session.close();
            session = null;
        }
        if (session == null && host.getControllerTerm() != 0) {
            session = new ControllerSession(host, statusRelay);
            scheduleTick(session, TICK_NANOS);
        }
        return session;
    }
}
