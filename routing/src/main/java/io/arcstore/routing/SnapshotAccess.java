package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PrimarySnapshot;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link ReadAttempt} the partitions as they were at one moment, without commit pauses. It first takes a linearizable {@link
 * PrimarySnapshot}, and only then asks the other partitions for their documents at that snapshot. So a validation needs no request.
 *
 * <p>Safety: each of them checks its other changes since a validation number, which must not be from after the snapshot. All those numbers
 * have arrived before this object is created.
 */
final class SnapshotAccess implements PartitionAccess {

    /** The refusal of an attempt that another one, with the validation numbers that this one has received, can overcome. */
    static final Response.ErrorResponse CONFLICT =
            Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "a partition has changed since the snapshot of the read");

    private static final long UNKNOWN_NUMBER = -1;
    private static final Response UNCHANGED = Response.PartitionResult.ofScans(0, List.of(), List.of(), null, null);

    private final Sender sender;
    private final Arc primary;
    private final Map<Long, Long> knownNumbersByArcId = new HashMap<>();
    private final List<WaitingScan> waitingScans = new ArrayList<>();
    private @Nullable PrimarySnapshot snapshot;

    /** The response of the primary if it had no snapshot. After the deadline it arrives before the other scans start. */
    private @Nullable Response primaryRefusal;

    /** The attempt of the client, which also keeps the hints. */
    interface Sender extends PartitionAccess {

        /** {@code callback} gets a {@link Response.PartitionResult} and its answer, or a refusal and null. */
        void querySnapshot(
                Arc partition,
                List<Scan> scans,
                ScanLimit limit,
                PrimarySnapshot.Query query,
                BiConsumer<Response, PrimarySnapshot.@Nullable Answer> callback);

        /** Returns the last validation number that {@code partition} has reported, or null. */
        @Nullable
        Long findValidationNumber(Arc partition);
    }

    private record WaitingScan(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {}

    SnapshotAccess(Sender sender, Arc primary, List<Arc> partitions) {
        this.sender = sender;
        this.primary = primary;
        for (Arc partition : partitions) {
            knownNumbersByArcId.put(partition.id(), sender.findValidationNumber(partition));
        }
    }

    /** Returns the hint that makes the first step of an attempt include the primary. */
    RecentPrimaries createPrimaries() {
        RecentPrimaries primaries = new RecentPrimaries();
        primaries.recordNeed(primary.id());
        return primaries;
    }

    boolean hasListedIntent() {
        return snapshot != null && !snapshot.visibleIntents().isEmpty();
    }

    @Override
    public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
        if (snapshot != null) {
            long knownNumber = Objects.requireNonNullElse(knownNumbersByArcId.get(partition.id()), UNKNOWN_NUMBER);
            sender.querySnapshot(
                    partition,
                    scans,
                    limit,
                    new PrimarySnapshot.Query(snapshot, knownNumber),
                    (response, answer) -> callback.accept(convertResponse(response, answer)));
        } else if (primaryRefusal != null) {
            callback.accept(primaryRefusal);
        } else if (partition.id() == primary.id()) {
            sender.querySnapshot(
                    partition,
                    scans,
                    limit,
                    new PrimarySnapshot.Query(null, UNKNOWN_NUMBER),
                    (response, answer) -> onPrimaryResponse(response, answer, callback));
        } else {
            waitingScans.add(new WaitingScan(partition, scans, limit, callback));
        }
    }

    @Override
    public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
        scanPartition(partition, scans, limit, callback);
    }

    @Override
    public void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback) {
        callback.accept(UNCHANGED);
    }

    @Override
    public boolean wasEmpty(PartitionInterval key) {
        return sender.wasEmpty(key);
    }

    @Override
    public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {
        sender.recordScan(partition, key, isEmpty);
    }

    private void onPrimaryResponse(
            Response response, PrimarySnapshot.@Nullable Answer answer, Consumer<Response> callback) {
        Response converted = convertResponse(response, answer);
        if (answer != null && response instanceof Response.PartitionResult result) {
            snapshot = answer.snapshot();
            knownNumbersByArcId.put(primary.id(), result.lastVersion());
        }
        primaryRefusal = snapshot == null ? converted : null;
        List<WaitingScan> released = List.copyOf(waitingScans);
        waitingScans.clear();
        for (WaitingScan waiting : released) {
            scanPartition(waiting.partition(), waiting.scans(), waiting.limit(), waiting.callback());
        }
        callback.accept(converted);
    }

    /** A result that is too large needs an attempt with commit pauses, which divides its reservation anew. */
    private static Response convertResponse(Response response, PrimarySnapshot.@Nullable Answer answer) {
        if (response instanceof Response.PartitionResult result) {
            return answer == null || answer.isConflict()
                    ? CONFLICT
                    : Response.PartitionResult.ofScans(0, result.nodes(), result.results(), result.leaderHint(), null);
        }
        return response instanceof Response.ErrorResponse error && error.code() == ErrorCode.TOO_LARGE
                ? CONFLICT
                : response;
    }
}
