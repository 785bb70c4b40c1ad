package io.arcstore.node.claim;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.CommitResponse.DocumentUse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.write.PartAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Changes the rows of global indexes. A write first <em>claims</em> its entry, which adds its document to the candidates of the row, and is
 * decided only then. An abort leaves a stale candidate, which look-ups pass over. So no row takes part in a commit.
 *
 * <p>Invariant: a document that has some values is a candidate of their row. A candidate is removed only after its leader has answered a
 * <em>probe</em>: it lacks the values, and no intent or running request is giving it them. The removal is conditional on the stamp that the row
 * had before the probe, and any later request claims the entry again, which changes that stamp.
 *
 * <p>A unique claim must remove all other candidates in the same way, except for those that its own request takes the values from. So of two
 * requests for one value, the second finds the first running or finished. See journal/global-indexes.md.
 */
public final class GlobalEntries {
    /** With their doubling delays, the rounds wait about as long as a transaction does for an older one. */
    private static final int MAX_CLAIM_ROUNDS = 5;

    private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The intents of an aborted request end in this time. */
    private static final long CLEANUP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Further stale candidates are left to the periodic sweep. */
    private static final int MAX_WAITING_CLEANUPS = 16_384;

    /** The removal of one stale candidate changes the stamp for that of the next in the same row. */
    private static final int MAX_REMOVAL_ROUNDS = 4;

    private static final long NO_STAMP = 0;

    private final Scheduler scheduler;
    private final PartCaller caller;
    private final TaskWindow<GlobalEntry> cleanups;

    /** Calls the leader at an address. It ends with a result or within a few seconds. */
    public interface PartCaller {
        void callPart(PartAddress address, LongFunction<CommitRequest> requestFactory, Consumer<Response> callback);
    }

    public GlobalEntries(Scheduler scheduler, PartCaller caller) {
        this.scheduler = scheduler;
        this.caller = caller;
        this.cleanups = new TaskWindow<>(
                scheduler, (entry, onDone) -> sendRemoval(entry, NO_STAMP, MAX_REMOVAL_ROUNDS, onDone), () -> {});
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    /**
     * Adds the document of {@code entry} to the candidates of its row.
     *
     * @param attemptId that of the transaction whose intents belong to the same request, or 0
     * @param isReleased whether the same request takes the values from the document at a position
     */
    public void claimEntry(
            GlobalEntry entry, long attemptId, Predicate<Position> isReleased, Consumer<ClaimResult> callback) {
        new Claim(entry, attemptId, isReleased, callback).sendUpdate(NO_STAMP, List.of(), List.of());
    }

    /** Removes those of {@code entries} soon that are stale. It can skip any of them. */
    public void scheduleCleanup(Collection<GlobalEntry> entries) {
        if (!entries.isEmpty() && cleanups.getWaitingCount() < MAX_WAITING_CLEANUPS) {
            scheduler.schedule(CLEANUP_DELAY_NANOS, () -> cleanups.addItems(entries));
        }
    }

    /** Removes {@code entry} if it is stale, and if its row still has {@code stamp}, which it has had before this call. */
    public void removeIfStale(GlobalEntry entry, long stamp, Runnable onDone) {
        removeIfStale(entry, stamp, MAX_REMOVAL_ROUNDS, onDone);
    }

    private void removeIfStale(GlobalEntry entry, long stamp, int roundCount, Runnable onDone) {
        sendProbe(
                entry,
                0,
                /* confirmsUse= */ false,
                response -> {
                    if (response instanceof CommitResponse.Probed(DocumentUse use) && use == DocumentUse.UNUSED) {
                        sendRemoval(entry, stamp, roundCount - 1, onDone);
                    } else {
                        onDone.run();
                    }
                });
    }

    /** A row that lacks {@code stamp} answers with its own, with which up to {@code roundCount} further rounds follow. */
    private void sendRemoval(GlobalEntry entry, long stamp, int roundCount, Runnable onDone) {
        sendUpdate(
                entry,
                /* isAdded= */ false,
                stamp,
                stamp == NO_STAMP ? List.of() : List.of(entry.document()),
                response -> {
                    if (roundCount > 0
                            && response instanceof CommitResponse.EntryUnchanged row
                            && row.candidates().contains(entry.document())) {
                        removeIfStale(entry, row.stamp(), roundCount, onDone);
                    } else {
                        onDone.run();
                    }
                });
    }

    private void sendUpdate(
            GlobalEntry entry, boolean isAdded, long stamp, List<Position> removed, Consumer<Response> callback) {
        PartAddress address = PartAddress.ofPosition(entry.getOwner());
        caller.callPart(
                address,
                arcId -> new CommitRequest.UpdateEntry(arcId, address, entry, isAdded, stamp, removed),
                callback);
    }

    private void sendProbe(GlobalEntry entry, long attemptId, boolean confirmsUse, Consumer<Response> callback) {
        PartAddress address = PartAddress.ofPosition(entry.document());
        caller.callPart(
                address,
                arcId -> new CommitRequest.ProbeDocument(arcId, address, entry, attemptId, confirmsUse),
                callback);
    }

    private final class Claim {
        private final GlobalEntry entry;
        private final long attemptId;
        private final Predicate<Position> isReleased;
        private final Consumer<ClaimResult> callback;
        private int roundCount;

        Claim(GlobalEntry entry, long attemptId, Predicate<Position> isReleased, Consumer<ClaimResult> callback) {
            this.entry = entry;
            this.attemptId = attemptId;
            this.isReleased = isReleased;
            this.callback = callback;
        }

        void sendUpdate(long stamp, List<Position> unused, List<Position> previousHolders) {
            GlobalEntries.this.sendUpdate(
                    entry,
                    /* isAdded= */ true,
                    stamp,
                    unused,
                    response -> {
                        switch (response) {
                            case Response.Done _ -> callback.accept(new ClaimResult.Claimed(previousHolders));
                            case CommitResponse.EntryUnchanged row
                            when stamp == NO_STAMP -> probeCandidates(row, 0, new ArrayList<>(), new ArrayList<>());
                            case CommitResponse.EntryUnchanged _ -> retryClaim();
                            default -> failClaim(response);
                        }
                    });
        }

        /** Probes the candidates from {@code offset} on, of which there is rarely more than one. */
        private void probeCandidates(
                CommitResponse.EntryUnchanged row, int offset, List<Position> unused, List<Position> previousHolders) {
            if (offset == row.candidates().size()) {
                sendUpdate(row.stamp(), unused, previousHolders);
                return;
            }
            Position candidate = row.candidates().get(offset);
            Runnable probeNext = () -> probeCandidates(row, offset + 1, unused, previousHolders);
            if (candidate.equals(entry.document())) {
                probeNext.run();
                return;
            }
            sendProbe(
                    entry.withDocument(candidate),
                    attemptId,
                    /* confirmsUse= */ true,
                    response -> {
                        if (!(response instanceof CommitResponse.Probed(DocumentUse use))) {
                            failClaim(response);
                        } else if (use == DocumentUse.CHANGING) {
                            retryClaim();
                        } else if (use == DocumentUse.USED && !isReleased.test(candidate)) {
                            callback.accept(new ClaimResult.Duplicate(entry, candidate));
                        } else {
                            (use == DocumentUse.USED ? previousHolders : unused).add(candidate);
                            probeNext.run();
                        }
                    });
        }

        private void retryClaim() {
            if (++roundCount == MAX_CLAIM_ROUNDS) {
                callback.accept(new ClaimResult.Conflict(
                        "another write is changing the same values in the unique index '" + entry.indexName() + "'"));
            } else {
                scheduler.schedule(
                        FIRST_RETRY_DELAY_NANOS << roundCount, () -> sendUpdate(NO_STAMP, List.of(), List.of()));
            }
        }

        private void failClaim(Response response) {
            Response.ErrorResponse error = (Response.ErrorResponse) response;
            boolean isLasting = error.code() == ErrorCode.DISK_FULL || error.code() == ErrorCode.DATA_DAMAGED;
            callback.accept(new ClaimResult.Failed(
                    isLasting ? error.code() : ErrorCode.UNAVAILABLE,
                    "the index '" + entry.indexName() + "' cannot take an entry: " + error.message()));
        }
    }
}
