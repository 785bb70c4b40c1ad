package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.arcstore.routing.Subring;
import io.arcstore.server.gateway.json.ReadRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Parses the bodies of reads. The pages of an application differ only in their coordinate, so the subrings after a leading coordinate
 * are parsed once. It is thread-safe.
 */
final class ReadRequestCache {
    private static final byte[] PREFIX = "{\"coordinate\":\"".getBytes(US_ASCII);
    private static final int MAX_BODY_BYTES = 1024;
    private static final int ENTRY_COUNT = 64;

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(ENTRY_COUNT);

    /** {@code suffix} starts with the quotation mark that ends the coordinate. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(byte[] suffix, List<Subring> subrings) {}

    /** Equals {@link ReadRequest#parse}. */
    ReadRequest parseRequest(byte[] body) {
        int end = findCoordinateEnd(body);
        if (end < 0) {
            return ReadRequest.parse(body);
        }
        byte[] suffix = Arrays.copyOfRange(body, end, body.length);
        int index = Math.floorMod(HashCommon.mix(Arrays.hashCode(suffix)), ENTRY_COUNT);
        Entry entry = entries.get(index);
        if (entry != null && Arrays.equals(entry.suffix(), suffix)) {
            return new ReadRequest(new String(body, PREFIX.length, end - PREFIX.length, US_ASCII), entry.subrings());
        }
        ReadRequest request = ReadRequest.parse(body);
        entries.set(index, new Entry(suffix, List.copyOf(request.subrings())));
        return request;
    }

    /** Returns -1 unless {@code body} is small, and starts with a coordinate of printable ASCII without an escape. */
    private static int findCoordinateEnd(byte[] body) {
        if (body.length < PREFIX.length
                || body.length > MAX_BODY_BYTES
                || !Arrays.equals(body, 0, PREFIX.length, PREFIX, 0, PREFIX.length)) {
            return -1;
        }
        for (int index = PREFIX.length; index < body.length && body[index] >= ' ' && body[index] != '\\'; index++) {
            if (body[index] == '"') {
                return index;
            }
        }
        return -1;
    }
}
