package io.arcstore.node.evaluation;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.Lock;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.write.PartAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The intents of a leader's pending state, their locks, and the parts that wait for those.
 *
 * <p>A lock ends when the entry that deletes its intent is proposed, because whatever follows commits after that entry. A queued
 * request keeps its position until it is removed, also while it loads, so that younger shared locks cannot starve a write.
 *
 * <p>The exclusive lock of a counter can have a chain of holders with one decider, each of which has incremented what its predecessor will
 * store. They finish in that order, and an abort also ends the successors. See journal/chained-intents.md.
 */
public final class LockTable {
    /** Is above every start stamp. */
    public static final long NO_CONFLICT = Long.MAX_VALUE;

    private static final int MAX_QUEUE_LENGTH = 1024;
    private static final int MAX_CHAIN_LENGTH = 1024;

    private final Scheduler scheduler;
    private final Map<Long, TransactionRow.Intent> intentsById = new HashMap<>();
    private final Map<PartId, TransactionRow.Intent> intentsByPart = new HashMap<>();
    private final Map<Long, TransactionRow.Intent> intentsByKeyHash = new HashMap<>();

    /** By start position. They are disjoint. */
    private final NavigableMap<Position, ExclusiveLock> exclusiveLocks = new TreeMap<>();

    /** The start stamps of the holders, by the ids of their intents. */
    private final NavigableMap<Position, Map<Long, Long>> sharedLocks = new TreeMap<>();

    /** Oldest first. */
    private final Map<Long, List<LockRequest>> queuesByRootHash = new LinkedHashMap<>();

    private final Set<Long> changedRootHashes = new LinkedHashSet<>();

    private Set<Long> contendedRootHashes = new HashSet<>();

    private record PartId(long attemptId, PartAddress address) {}

    /** {@code holders} is in the order of their entries. */
    private record ExclusiveLock(Position end, List<TransactionRow.Intent> holders) {
        /** An older request waits for the chain, which takes no younger holder meanwhile. */
        long getStartStamp() {
            return holders.getLast().attempt().startStamp();
        }

        int indexOf(long intentId) {
            int index = 0;
            while (holders.get(index).id() != intentId) {
                index++;
            }
            return index;
        }
    }

    LockTable(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public boolean isEmpty() {
        return intentsById.isEmpty() && queuesByRootHash.isEmpty();
    }

    /** Returns them in no particular order. */
    public Collection<TransactionRow.Intent> listIntents() {
        return intentsById.values();
    }

    public TransactionRow.@Nullable Intent findIntent(long id) {
        return intentsById.get(id);
    }

    public TransactionRow.@Nullable Intent findIntent(long attemptId, PartAddress address) {
        return intentsByPart.get(new PartId(attemptId, address));
    }

    /** Returns whether an intent has a shared lock at the position of an exclusive one of {@code locks}. */
    public boolean hasSharedHolder(List<Lock> locks) {
        return !sharedLocks.isEmpty()
                && locks.stream().anyMatch(lock -> lock.isExclusive() && sharedLocks.containsKey(lock.position()));
    }

    /** Returns the hashes of the roots in which a request has waited since the last call. */
    public Set<Long> takeContendedRoots() {
        Set<Long> rootHashes = contendedRootHashes;
        contendedRootHashes = new HashSet<>(queuesByRootHash.keySet());
        return rootHashes;
    }

    /** Returns the lowest start stamp of the intents and the older queued requests that exclude {@code request}, or {@link #NO_CONFLICT}. */
    public long findOldestConflict(LockRequest request) {
        TransactionRow.Intent keyHolder = request.key == null ? null : intentsByKeyHash.get(request.key.keyHash());
        long oldest = keyHolder == null ? NO_CONFLICT : keyHolder.attempt().startStamp();
        for (Lock lock : request.locks) {
            long holderStamp = findOldestExclusiveHolder(lock);
            if (holderStamp != NO_CONFLICT && !canJoinChain(request, lock)) {
                oldest = Math.min(oldest, holderStamp);
            }
            if (lock.isExclusive() && !sharedLocks.isEmpty()) {
                oldest = Math.min(oldest, findOldestSharedHolder(lock.getInterval()));
            }
        }
        if (request.holder != null) {
            for (LockRequest queued : queuesByRootHash.getOrDefault(request.rootHash, List.of())) {
                if (queued.startStamp >= Math.min(oldest, request.startStamp)) {
                    break;
                } else if (queued.conflictsWith(request)) {
                    return queued.startStamp;
                }
            }
        }
        return oldest;
    }

    /**
     * Returns the holder before {@code own} of each exclusive one of {@code locks} that has any. Without an intent, that is the last
     * holder.
     */
    public Map<Position, TransactionRow.Intent> findPredecessors(
            List<Lock> locks, TransactionRow.@Nullable Intent own) {
        Map<Position, TransactionRow.Intent> predecessors = Map.of();
        for (Lock lock : locks) {
            ExclusiveLock held = lock.isExclusive() ? exclusiveLocks.get(lock.position()) : null;
            int index = held == null ? 0 : own == null ? held.holders().size() : held.indexOf(own.id());
            if (held != null && index > 0) {
                predecessors = predecessors.isEmpty() ? new TreeMap<>() : predecessors;
                predecessors.put(lock.position(), held.holders().get(index - 1));
            }
        }
        return predecessors;
    }

    /** Returns {@code intentId} and the ids of all intents that rest on it. */
    public List<Long> listWithSuccessors(long intentId) {
        List<Long> ids = new ArrayList<>(List.of(intentId));
        for (int index = 0; index < ids.size(); index++) {
            TransactionRow.Intent intent = intentsById.get(ids.get(index));
            if (intent != null) {
                addSuccessors(intent, ids);
            }
        }
        return ids;
    }

    private void addSuccessors(TransactionRow.Intent intent, List<Long> ids) {
        for (Lock lock : intent.locks()) {
            ExclusiveLock held = lock.isExclusive() ? exclusiveLocks.get(lock.position()) : null;
            if (held != null && held.holders().getLast().id() != intent.id()) {
                long successorId =
                        held.holders().get(held.indexOf(intent.id()) + 1).id();
                if (!ids.contains(successorId)) {
                    ids.add(successorId);
                }
            }
        }
    }

    /** Runs {@code onWake} once {@code request} has no conflict, or after {@code timeoutNanos}. Returns false if the queue is full. */
    public boolean awaitLocks(LockRequest request, long timeoutNanos, Runnable onWake) {
        if (!request.isQueued) {
            List<LockRequest> queue = queuesByRootHash.computeIfAbsent(request.rootHash, _ -> new ArrayList<>());
            if (queue.size() >= MAX_QUEUE_LENGTH) {
                return false;
            }
            int index = queue.size();
            while (index > 0 && queue.get(index - 1).startStamp > request.startStamp) {
                index--;
            }
            queue.add(index, request);
            request.isQueued = true;
            contendedRootHashes.add(request.rootHash);
        }
        request.onWake = onWake;
        scheduler.schedule(timeoutNanos, () -> {
            if (onWake.equals(request.onWake)) {
                wakeRequest(request);
            }
        });
        return true;
    }

    /** Ends the wait of {@code request}, if it has had one. */
    public void removeRequest(LockRequest request) {
        if (request.isQueued) {
            request.isQueued = false;
            request.onWake = null;
            queuesByRootHash.computeIfPresent(request.rootHash, (_, queue) -> {
                queue.remove(request);
                return queue.isEmpty() ? null : queue;
            });
            scheduleWake(request.rootHash);
        }
    }

    void applyStep(TransactionStep step) {
        step.deletedIds().forEach(this::removeIntent);
        if (step.storedRow() instanceof TransactionRow.Intent intent) {
            addIntent(intent);
        }
    }

    void replaceIntents(List<TransactionRow.Intent> intents) {
        intentsById.keySet().stream().sorted().toList().forEach(this::removeIntent);
        intents.stream()
                .sorted(Comparator.comparingLong(TransactionRow.Intent::timeMicros))
                .forEach(this::addIntent);
    }

    private void addIntent(TransactionRow.Intent intent) {
        long startStamp = intent.attempt().startStamp();
        intentsById.put(intent.id(), intent);
        intentsByPart.put(new PartId(intent.attempt().id(), intent.address()), intent);
        if (intent.key() != null) {
            intentsByKeyHash.put(intent.key().keyHash(), intent);
        }
        for (Lock lock : intent.locks()) {
            if (lock.isExclusive()) {
                exclusiveLocks
                        .computeIfAbsent(
                                lock.position(),
                                _ -> new ExclusiveLock(lock.getInterval().end(), new ArrayList<>(1)))
                        .holders()
                        .add(intent);
            } else {
                sharedLocks
                        .computeIfAbsent(lock.position(), _ -> new HashMap<>())
                        .put(intent.id(), startStamp);
            }
        }
    }

    private void removeIntent(long id) {
        TransactionRow.Intent intent = intentsById.remove(id);
        if (intent == null) {
            return;
        }
        intentsByPart.remove(new PartId(intent.attempt().id(), intent.address()));
        if (intent.key() != null) {
            intentsByKeyHash.remove(intent.key().keyHash());
        }
        for (Lock lock : intent.locks()) {
            if (lock.isExclusive()) {
                exclusiveLocks.computeIfPresent(lock.position(), (_, held) -> {
                    held.holders().remove(held.indexOf(id));
                    return held.holders().isEmpty() ? null : held;
                });
            } else {
                sharedLocks.computeIfPresent(lock.position(), (_, holders) -> {
                    holders.remove(id);
                    return holders.isEmpty() ? null : holders;
                });
            }
        }
        scheduleWake(intent.getRootHash());
    }

    /** A page would have to apply secondary intents in their order, so those have no chains. */
    private boolean canJoinChain(LockRequest request, Lock lock) {
        ExclusiveLock held = request.holder == null ? null : exclusiveLocks.get(lock.position());
        if (held == null || held.holders().size() >= MAX_CHAIN_LENGTH) {
            return false;
        }
        TransactionRow.Intent last = held.holders().getLast();
        return request.canFollow(lock, last.attempt())
                && held.end().equals(lock.getInterval().end())
                && !last.isSecondaryWrite()
                && findPut(last, lock.position()) != null;
    }

    /** Returns the put of {@code intent} at {@code position}, or null if it has another change or none. */
    public static Change.@Nullable Put findPut(TransactionRow.Intent intent, Position position) {
        for (Change change : intent.changes()) {
            if (change instanceof Change.Put put && put.position().equals(position)) {
                return put;
            }
        }
        return null;
    }

    private long findOldestExclusiveHolder(Lock lock) {
        Map.Entry<Position, ExclusiveLock> preceding = exclusiveLocks.floorEntry(lock.position());
        long oldest = preceding != null
                        && lock.position().isBefore(preceding.getValue().end())
                ? preceding.getValue().getStartStamp()
                : NO_CONFLICT;
        if (lock.mode() == Lock.Mode.SUBTREE) {
            for (ExclusiveLock held : exclusiveLocks
                    .subMap(lock.position(), lock.getInterval().end())
                    .values()) {
                oldest = Math.min(oldest, held.getStartStamp());
            }
        }
        return oldest;
    }

    private long findOldestSharedHolder(Interval interval) {
        long oldest = NO_CONFLICT;
        for (Map<Long, Long> holders :
                sharedLocks.subMap(interval.start(), interval.end()).values()) {
            oldest = Math.min(oldest, Collections.min(holders.values()));
        }
        return oldest;
    }

    /** A lock ends in the middle of a proposal, so the requests continue from a new stack. */
    private void scheduleWake(long rootHash) {
        if (queuesByRootHash.containsKey(rootHash) && changedRootHashes.add(rootHash)) {
            scheduler.defer(() -> {
                changedRootHashes.remove(rootHash);
                for (LockRequest request : List.copyOf(queuesByRootHash.getOrDefault(rootHash, List.of()))) {
                    if (request.onWake != null && findOldestConflict(request) == NO_CONFLICT) {
                        wakeRequest(request);
                    }
                }
            });
        }
    }

    private static void wakeRequest(LockRequest request) {
        Runnable onWake = Objects.requireNonNull(request.onWake);
        request.onWake = null;
        onWake.run();
    }
}
