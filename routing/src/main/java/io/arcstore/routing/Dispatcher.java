package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private static final long NEVER = Long.MAX_VALUE;

    private final Scheduler scheduler;
    private final RequestSender sender;
    private final long originNanos;
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    private final List<Call> activeCalls = new ArrayList<>();
    private long nextCallId;
    private long sweepNanos = NEVER;
    private boolean wasSweepPostponed;
    private boolean isClosed;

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

    void start(Call call) {
        call.activeIndex = activeCalls.size();
        activeCalls.add(call);
        advance(call, call.startNanos);
    }

    void send(Call call, Peer peer, Request request, @Nullable Arc arc, long nowNanos) {
        Attempt attempt = new Attempt(nextCallId++, call, peer, request, arc, nowNanos);
        attempts.put(attempt.callId, attempt);
        call.pendingAttempts.add(attempt);
        sender.send(peer.address, peer.nodeId, attempt.callId, request);
    }

    /** Ignores any later answer to the pending attempts of {@code call}. */
    void abandonAttempts(Call call) {
        call.pendingAttempts.forEach(attempt -> attempts.remove(attempt.callId));
        call.pendingAttempts.clear();
    }

    /** Ends {@code call}, which then gets no further event. */
    void finish(Call call) {
        abandonAttempts(call);
        Call last = activeCalls.remove(activeCalls.size() - 1);
        if (last.activeIndex != call.activeIndex) {
            last.activeIndex = call.activeIndex;
            activeCalls.set(call.activeIndex, last);
        }
        call.activeIndex = -1;
    }

    void onResponse(long callId, Response response) {
        Attempt attempt = removeAttempt(callId);
        if (attempt != null) {
            long nowNanos = getNanos();
            attempt.peer.onAnswer(nowNanos);
            attempt.call.onResponse(attempt, response, nowNanos);
            advance(attempt.call, nowNanos);
        }
    }

    void onFailure(long callId, boolean mayHaveArrived) {
        Attempt attempt = removeAttempt(callId);
        if (attempt != null) {
            attempt.peer.markDown();
            attempt.call.onFailure(attempt, mayHaveArrived);
            advance(attempt.call, getNanos());
        }
    }

    void onDisconnected(String address, List<Long> unsentCallIds) {
        // Listed first, because an attempt that a callback starts uses the next connection.
        List<Attempt> affected = attempts.values().stream()
                .filter(attempt -> attempt.peer.address.equals(address))
                .toList();
        unsentCallIds.forEach(callId -> onFailure(callId, false));
        affected.forEach(attempt -> onFailure(attempt.callId, true));
    }

    /** Aborts every active call, and every call that starts later. */
    void close() {
        isClosed = true;
        List.copyOf(activeCalls).forEach(call -> advance(call, getNanos()));
    }

    private @Nullable Attempt removeAttempt(long callId) {
        Attempt attempt = attempts.remove(callId);
        if (attempt != null) {
            attempt.call.pendingAttempts.remove(attempt);
        }
        return attempt;
    }

    private void advance(Call call, long nowNanos) {
        if (call.activeIndex < 0) {
            return;
        }
        if (isClosed) {
            call.onAbort("before the client was closed");
        } else if (nowNanos >= call.deadlineNanos) {
            call.onAbort("within " + TimeUnit.NANOSECONDS.toMillis(call.deadlineNanos - call.startNanos) + " ms");
        } else {
            call.wakeNanos = Math.min(call.advance(nowNanos), call.deadlineNanos);
            scheduleSweep(call.wakeNanos, nowNanos);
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
        List<Call> dueCalls = new ArrayList<>();
        long earliestNanos = NEVER;
        for (Call call : activeCalls) {
            if (call.wakeNanos <= nowNanos) {
                dueCalls.add(call);
            } else {
                earliestNanos = Math.min(earliestNanos, call.wakeNanos);
            }
        }
        if (earliestNanos != NEVER) {
            scheduleSweep(earliestNanos, nowNanos);
        }
        dueCalls.forEach(call -> advance(call, nowNanos));
    }
}
