package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Matches responses to attempts and wakes calls. One sweep timer serves all calls, so a request that is answered in time
 * costs no timer, and an idle dispatcher has none.
 */
final class Dispatcher {
    private static final long MIN_SWEEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_SWEEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LATE_SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long ABANDONED_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long NEVER = Long.MAX_VALUE;

    final AttemptCounts attemptCounts = new AttemptCounts();

    private final Scheduler scheduler;
    private final RequestSender sender;
    private final long originNanos;
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    private final Map<Long, Abandoned> abandonedAttempts = new LinkedHashMap<>();
    /** The next to wake comes first, so a sweep costs nothing for the calls that are not due. */
    private final NavigableSet<Call> waitingCalls = new TreeSet<>(Call::compareWakeOrder);

    private final Queue<Call> dueCalls = new ArrayDeque<>();

    /** The peers whose connections a poll has opened. */
    private final Set<Peer> polledPeers = new LinkedHashSet<>();

    private @Nullable CallScope scope;
    private long callCount;
    private long nextCallId;
    private long sweepNanos = NEVER;
    private boolean wasSweepPostponed;
    private boolean isSweeping;
    private boolean isClosed;

    /** An unanswered attempt of a call that no longer needs it. It still occupies the queue of its peer. */
    private record Abandoned(Peer peer, long sentNanos, int queueLength) {}

    Dispatcher(Scheduler scheduler, RandomGenerator random, RequestSender sender) {
        this.scheduler = scheduler;
        this.sender = sender;
        this.originNanos = scheduler.getNanos();
        // A delayed response to an earlier process at the same address must not match.
        this.nextCallId = random.nextLong() >>> 2;
    }

    /** Returns the time since this dispatcher was created, which is never negative. */
    long getNanos() {
        return scheduler.getNanos() - originNanos;
    }

    long getWallClockMillis() {
        return scheduler.getWallClockMillis();
    }

    /** Returns the scope of the call whose code is running, which the calls that it starts inherit. */
    @Nullable
    CallScope findScope() {
        return scope;
    }

    void runInScope(@Nullable CallScope innerScope, Runnable task) {
        CallScope outerScope = scope;
        scope = innerScope;
        try {
            task.run();
        } finally {
            scope = outerScope;
        }
    }

    /** Returns an id that no other attempt of this dispatcher has. */
    long createCallId() {
        return nextCallId++;
    }

    void start(Call call) {
        start(call, call.startNanos);
    }

    /** Starts {@code call}, or advances it if it has been started. */
    void start(Call call, long nowNanos) {
        if (call.sequenceNumber == 0) {
            call.sequenceNumber = ++callCount;
        }
        advance(call, nowNanos);
    }

    /** Starts {@code call}, and releases the connections that only such calls have used once they have ended. */
    void startPoll(Call call) {
        call.isPoll = true;
        start(call);
    }

    /** Returns whether the timer is waking calls. Only then have all responses that have arrived been delivered. */
    boolean isSweeping() {
        return isSweeping;
    }

    /** Makes the current sweep also advance every call that has an attempt pending at {@code peer}. */
    void wakeCallsAt(Peer peer) {
        for (Attempt attempt : attempts.values()) {
            if (attempt.peer == peer) {
                dueCalls.add(attempt.call);
            }
        }
    }

    void send(Call call, Peer peer, Request request, @Nullable Arc arc, long nowNanos) {
        Attempt attempt = new Attempt(createCallId(), call, peer, request, arc, nowNanos);
        attempts.put(attempt.callId, attempt);
        if (arc != null || call instanceof ProbeCall) {
            attemptCounts.recordAttempt(call);
        }
        call.pendingAttempts.add(attempt);
        peer.onSend(nowNanos);
        int queueLength = peer.queue.addAttempt();
        attempt.queueLength = arc == null ? QueueEstimate.UNSAMPLED : queueLength;
        if (!call.isPoll) {
            peer.isConnectionRetained = true;
        } else if (!peer.isConnectionRetained) {
            polledPeers.add(peer);
        }
        sender.send(peer.address, peer.nodeId, attempt.callId, request);
    }

    /** Withholds from {@code call} any later answer to its pending attempts. */
    void abandonAttempts(Call call) {
        for (Attempt attempt : call.pendingAttempts) {
            attempts.remove(attempt.callId);
            attempt.recordAbandonment(getNanos());
            abandonedAttempts.put(attempt.callId, new Abandoned(attempt.peer, attempt.sentNanos, attempt.queueLength));
        }
        call.pendingAttempts.clear();
    }

    /** Ends {@code call}, which then gets no further event. */
    void finish(Call call) {
        abandonAttempts(call);
        waitingCalls.remove(call);
        call.isFinished = true;
        if (call.isPoll && !polledPeers.isEmpty() && !isClosed) {
            // Deferred, because the callback of the poll may send another request.
            scheduler.defer(this::releasePollConnections);
        }
    }

    private void releasePollConnections() {
        for (Peer peer : List.copyOf(polledPeers)) {
            if (peer.isConnectionRetained) {
                polledPeers.remove(peer);
            } else if (listAttempts(peer.address).isEmpty()) {
                polledPeers.remove(peer);
                removeAbandonedAttempts(peer.address);
                peer.onConnectionReleased();
                sender.releaseConnection(peer.address);
            }
        }
    }

    @Nullable
    Attempt findAttempt(long callId) {
        return attempts.get(callId);
    }

    /** Answers an attempt that was not sent, after the caller has returned. */
    void refuseAttempt(Attempt attempt, String message) {
        scheduler.defer(() -> onResponse(attempt.callId, Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, message)));
    }

    boolean confirmSending(long callId) {
        removeAbandoned(callId);
        return attempts.containsKey(callId);
    }

    void onResponse(long callId, Response response) {
        Attempt attempt = removeAttempt(callId);
        long nowNanos = getNanos();
        if (attempt != null) {
            attempt.peer.onAnswer(attempt.sentNanos, attempt.queueLength, nowNanos);
            if (response instanceof Response.ErrorResponse errorResponse
                    && errorResponse.code() == ErrorCode.OVERLOADED) {
                attempt.peer.queue.recordOverload(attempt.queueLength, nowNanos);
            }
            runInScope(attempt.call.scope, () -> attempt.call.onResponse(attempt, response, nowNanos));
            advance(attempt.call, nowNanos);
            return;
        }
        Abandoned abandoned = removeAbandoned(callId);
        if (abandoned != null) {
            abandoned.peer().onAnswer(abandoned.sentNanos(), abandoned.queueLength(), nowNanos);
        }
    }

    void onFailure(long callId, boolean mayHaveArrived) {
        removeAbandoned(callId);
        Attempt attempt = removeAttempt(callId);
        if (attempt != null) {
            attempt.peer.markDown(getNanos());
            runInScope(attempt.call.scope, () -> attempt.call.onFailure(attempt, mayHaveArrived));
            advance(attempt.call, getNanos());
        }
    }

    void onDisconnected(String address, List<Long> unsentCallIds) {
        removeAbandonedAttempts(address);
        // Listed first, because an attempt that a callback starts uses the next connection.
        List<Attempt> affected = listAttempts(address);
        unsentCallIds.forEach(callId -> onFailure(callId, false));
        affected.forEach(attempt -> onFailure(attempt.callId, true));
    }

    private List<Attempt> listAttempts(String address) {
        return attempts.values().stream()
                .filter(attempt -> attempt.peer.address.equals(address))
                .toList();
    }

    private void removeAbandonedAttempts(String address) {
        abandonedAttempts.entrySet().stream()
                .filter(entry -> entry.getValue().peer().address.equals(address))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeAbandoned);
    }

    /** Aborts every active call, and every call that starts later. */
    void close() {
        isClosed = true;
        List.copyOf(waitingCalls).forEach(call -> advance(call, getNanos()));
    }

    private @Nullable Attempt removeAttempt(long callId) {
        Attempt attempt = attempts.remove(callId);
        if (attempt != null) {
            attempt.call.pendingAttempts.remove(attempt);
            attempt.peer.queue.removeAttempt();
        }
        return attempt;
    }

    private @Nullable Abandoned removeAbandoned(long callId) {
        Abandoned abandoned = abandonedAttempts.remove(callId);
        if (abandoned != null) {
            abandoned.peer().queue.removeAttempt();
        }
        return abandoned;
    }

    private void expireAbandonedAttempts(long nowNanos) {
        while (!abandonedAttempts.isEmpty()) {
            Map.Entry<Long, Abandoned> oldest =
                    abandonedAttempts.entrySet().iterator().next();
            if (nowNanos - oldest.getValue().sentNanos() < ABANDONED_RETENTION_NANOS) {
                return;
            }
            removeAbandoned(oldest.getKey());
        }
    }

    /** Lets {@code call}, which has been started, make the attempt that is due. */
    void advance(Call call, long nowNanos) {
        if (call.isFinished) {
            return;
        }
        if (call.scope != scope) {
            runInScope(call.scope, () -> advance(call, nowNanos));
        } else if (isClosed) {
            call.onAbort("before the client was closed");
        } else if (nowNanos >= call.deadlineNanos) {
            // A step that starts after the deadline of its operation has a remaining timeout of 0 or less.
            long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(call.getTimeoutNanos());
            call.onAbort(timeoutMillis > 0 ? "within " + timeoutMillis + " ms" : "before the timeout expired");
        } else {
            long wakeNanos = Math.min(call.advance(nowNanos), call.deadlineNanos);
            if (!call.isFinished) {
                waitingCalls.remove(call);
                call.wakeNanos = wakeNanos;
                waitingCalls.add(call);
                scheduleSweep(wakeNanos, nowNanos);
            }
        }
    }

    private void scheduleSweep(long wakeNanos, long nowNanos) {
        long delayNanos = Math.max(MIN_SWEEP_DELAY_NANOS, Math.min(wakeNanos - nowNanos, MAX_SWEEP_DELAY_NANOS));
        long dueNanos = nowNanos + delayNanos;
        if (dueNanos + MIN_SWEEP_DELAY_NANOS <= sweepNanos) {
            sweepNanos = dueNanos;
            scheduler.schedule(delayNanos, () -> {
                if (sweepNanos == dueNanos) {
                    sweep();
                }
            });
        }
    }

    private void sweep() {
        long nowNanos = getNanos();
        // After a pause of this process, responses are waiting to be read: the silence is not that of the nodes.
        wasSweepPostponed = !wasSweepPostponed && nowNanos - sweepNanos > LATE_SWEEP_NANOS;
        sweepNanos = NEVER;
        if (wasSweepPostponed) {
            scheduleSweep(nowNanos, nowNanos);
            return;
        }
        expireAbandonedAttempts(nowNanos);
        for (Call call : waitingCalls) {
            if (call.wakeNanos > nowNanos) {
                scheduleSweep(call.wakeNanos, nowNanos);
                break;
            }
            dueCalls.add(call);
        }
        isSweeping = true;
        while (!dueCalls.isEmpty()) {
            advance(dueCalls.remove(), nowNanos);
        }
        isSweeping = false;
    }
}
