package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.History;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.MalformedMessageException;
import io.arcstore.routing.CallScope;
import io.arcstore.routing.SeenPositions;
import io.arcstore.server.http.Reply;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The header {@code Arcstore-History} of one request and of its response, which makes an HTTP client a witness against old disks. It has
 * entries {@code NAME=VALUE}, separated by commas. A client keeps the greatest value of each name, and returns it unchanged.
 *
 * <ul>
 *   <li>{@code *.RECOVERY} has a {@link SignedHistory}, ordered by its epoch.
 *   <li>{@code FIRST-LAST.RECOVERY.ARC} has an {@link ArcPosition}, and the same name with {@code .w} that of a signed write. The first
 *       16 bits of the arc's root hashes are in the range from {@code FIRST} to {@code LAST}.
 * </ul>
 *
 * <p>Values are ordered only within one history, so each name has the id of its last recovery. An entry affects only the request that
 * carries it, unless it has a valid signature. See journal/node-http.md.
 */
final class HistoryHeader {
    static final String NAME = "Arcstore-History";

    /** By default nginx accepts a response head of 4 KiB, aiohttp a field of 8 KiB, and Node.js a head of 16 KiB. */
    static final int MAX_RESPONSE_LENGTH = 3000;

    private static final String BODY_MEMBER = "history";

    private static final Codec<SignedHistory> HISTORY_CODEC = Codec.of(SignedHistory.class);
    private static final Codec<PositionEntry> POSITION_CODEC = Codec.of(PositionEntry.class);
    private static final HexFormat HEX = HexFormat.of();
    private static final String HISTORY_PREFIX = "*.";
    private static final int LONG_DIGITS = 16;
    private static final int RANGE_DIGITS = 4;
    private static final int RANGE_SHIFT = Long.SIZE - 4 * RANGE_DIGITS;
    private static final int RECOVERY_OFFSET = 2 * RANGE_DIGITS + 2;

    /** Nearly all requests have the same one. */
    private static volatile @Nullable HistoryEntry lastHistoryEntry;

    private final List<SignedHistory> histories = new ArrayList<>(1);
    private final List<SeenEntry> positions = new ArrayList<>(2);

    /** {@code hasExactRange} tells whether the range in the name is that of the arc at {@code position}. */
    record PositionEntry(
            ArcPosition position,
            boolean hasExactRange,
            @Nullable SignedPosition write) {}

    private record HistoryEntry(String text, SignedHistory history) {}

    private record SeenEntry(long recoveryId, SeenPositions.Seen seen) {}

    /** Throws INVALID_REQUEST unless {@code text} is null or has only entries in the format of a response. */
    HistoryHeader(@Nullable String text) {
        try {
            for (int start = 0; text != null && start < text.length(); ) {
                int comma = text.indexOf(',', start);
                int end = comma < 0 ? text.length() : comma;
                parseEntry(text.substring(start, end).strip());
                start = end + 1;
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedMessageException _) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the header " + NAME + " is malformed; expected unchanged entries of earlier responses");
        }
    }

    private void parseEntry(String entry) {
        int valueStart = entry.indexOf('=') + 1;
        if (entry.startsWith(HISTORY_PREFIX)) {
            HistoryEntry parsed = lastHistoryEntry;
            if (parsed == null || !parsed.text().equals(entry)) {
                parsed = new HistoryEntry(entry, HISTORY_CODEC.decode(decodeBytes(entry, valueStart + LONG_DIGITS)));
                lastHistoryEntry = parsed;
            }
            histories.add(parsed.history());
            return;
        }
        PositionEntry value = POSITION_CODEC.decode(decodeBytes(entry, valueStart + 2 * LONG_DIGITS));
        // Only the hashes between those of the first and the last boundary are certain to belong to the arc.
        long start = HexFormat.fromHexDigitsToLong(entry, 0, RANGE_DIGITS) + 1;
        long end = HexFormat.fromHexDigitsToLong(entry, RANGE_DIGITS + 1, 2 * RANGE_DIGITS + 1);
        Extent extent = value.hasExactRange() && start < end
                ? new Extent(
                        new Interval(Position.fromHash(start << RANGE_SHIFT), Position.fromHash(end << RANGE_SHIFT)),
                        null)
                : null;
        positions.add(new SeenEntry(
                HexFormat.fromHexDigitsToLong(entry, RECOVERY_OFFSET, RECOVERY_OFFSET + LONG_DIGITS),
                new SeenPositions.Seen(extent, value.position(), value.write())));
    }

    /**
     * Returns the scope for the calls of the request, on a node that is on {@code own}. Throws UNAVAILABLE if the client has seen another
     * cluster, or a fork that {@code own} does not override.
     *
     * @param reporter gets each history of the client with an epoch that the node lacks
     */
    CallScope createScope(SignedHistory own, boolean requiresOwner, Consumer<SignedHistory> reporter) {
        histories.removeIf(seen ->
                seen.clusterId().equals(own.clusterId()) && own.history().overrides(seen.history()));
        SignedHistory latest = own;
        for (SignedHistory seen : histories) {
            if (!seen.clusterId().equals(own.clusterId())) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE, "the node belongs to another cluster than the header " + NAME);
            }
            if (seen.history().divergesFrom(own.history())) {
                reporter.accept(seen);
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "the node is on a history of the cluster that lacks epoch "
                                + seen.history().epoch()
                                + " as this client has seen it; restart the client if that history is the valid one");
            }
            if (seen.history().epoch() > latest.history().epoch()) {
                reporter.accept(seen);
                latest = seen;
            }
        }
        CallScope scope = new CallScope(latest, requiresOwner);
        for (SeenEntry entry : positions) {
            if (findEpoch(entry.recoveryId()) >= 0) {
                scope.addPosition(entry.seen());
            }
        }
        return scope;
    }

    /** Returns the entries that the request lacks after the calls of {@code scope}, which may be none. */
    String formatChanges(CallScope scope, Topology topology) {
        StringBuilder output = new StringBuilder();
        History history = scope.getHistory().history();
        if (findEpoch(history.getRecoveryId()) < history.epoch()) {
            output.append(HISTORY_PREFIX)
                    .append(HEX.toHexDigits(history.getRecoveryId()))
                    .append('=')
                    .append(HEX.toHexDigits(history.epoch()))
                    .append(encodeBytes(HISTORY_CODEC.encode(scope.getHistory().withProvisionalEpoch(0))));
        }
        scope.forEachChange((seen, initial) -> {
            SignedPosition write = seen.lastWrite();
            boolean isNewWrite = write != null && (initial == null || !write.equals(initial.lastWrite()));
            if (isNewWrite) {
                appendPosition(output, history, topology, seen, write);
            }
            if (write == null || !write.position().equals(seen.position())) {
                appendPosition(output, history, topology, seen, null);
            }
        });
        return output.toString();
    }

    /**
     * Returns {@code reply} with {@code entries}, a result of {@link #formatChanges}. Those that exceed the header become a member of its body
     * if {@code isResultObject}. The other replies concern one arc, or return no document.
     */
    static Reply addEntries(Reply reply, String entries, boolean isResultObject) {
        int headerEnd = entries.length() <= MAX_RESPONSE_LENGTH ? -1 : entries.lastIndexOf(',', MAX_RESPONSE_LENGTH);
        if (headerEnd < 0) {
            return entries.isEmpty() ? reply : reply.withHeader(NAME, entries);
        }
        Reply limited = reply.withHeader(NAME, entries.substring(0, headerEnd));
        if (!isResultObject) {
            return limited;
        }
        // An entry has no character that JSON escapes. This text replaces the opening brace.
        byte[] member = ("{\"" + BODY_MEMBER + "\":\"" + entries.substring(headerEnd + 1) + "\",").getBytes(US_ASCII);
        return new Reply(
                limited.status(),
                limited.contentType(),
                limited.headers(),
                limited.estimatedBytes() + member.length,
                () -> Unpooled.wrappedBuffer(
                        Unpooled.wrappedBuffer(member), reply.body().get().skipBytes(1)));
    }

    /** Returns the epoch of the client's valid history whose last recovery is {@code recoveryId}, or -1. */
    private long findEpoch(long recoveryId) {
        for (SignedHistory seen : histories) {
            if (seen.history().getRecoveryId() == recoveryId) {
                return seen.history().epoch();
            }
        }
        return -1;
    }

    private static void appendPosition(
            StringBuilder output,
            History history,
            Topology topology,
            SeenPositions.Seen seen,
            @Nullable SignedPosition write) {
        ArcPosition position = write == null ? seen.position() : write.position();
        Placement placement = topology.findPlacement(position.arcId());
        boolean isExact = placement != null && placement.arc().splitEpoch() == position.splitEpoch();
        Extent extent = !isExact && seen.extent() != null
                ? seen.extent()
                : placement == null ? null : placement.arc().extent();
        Interval interval = extent == null ? Interval.ALL : extent.interval();
        output.append(output.isEmpty() ? "" : ",")
                .append(HEX.toHexDigits(interval.start().getRootHash() >>> RANGE_SHIFT, RANGE_DIGITS))
                .append('-')
                .append(HEX.toHexDigits(interval.end().getRootHash() >>> RANGE_SHIFT, RANGE_DIGITS))
                .append('.')
                .append(HEX.toHexDigits(history.getRecoveryId()))
                .append('.')
                .append(position.arcId())
                .append(write == null ? "=" : ".w=")
                .append(HEX.toHexDigits(position.lossStamp()))
                .append(HEX.toHexDigits(position.index()))
                .append(encodeBytes(POSITION_CODEC.encode(new PositionEntry(position, isExact, write))));
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    private static byte[] decodeBytes(String entry, int start) {
        return Base64.getUrlDecoder().decode(entry.substring(start));
    }
}
