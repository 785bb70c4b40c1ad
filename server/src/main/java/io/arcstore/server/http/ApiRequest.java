package io.arcstore.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.audit.AuditEvent;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request to an {@link Endpoint}. It receives its body in parts, and is complete when a handler sees it. */
public final class ApiRequest {
    /** A larger body is kept in blocks, because growing one array would copy megabytes at once on the event loop. */
    private static final int BLOCK_BYTES = 64 << 10;

    private final Endpoint<?> endpoint;
    private final HttpHeaders headers;
    private final QueryStringDecoder target;
    private final int maxBodyBytes;
    private final List<byte[]> fullBlocks = new ArrayList<>();
    private byte[] lastBlock = {};
    private int lastBlockLength;
    private int bodyLength;
    private volatile boolean isDeclaredRepeatable;
    private List<AuditEvent> auditEvents = List.of();

    /** Refuses an unknown or repeated query parameter, a {@code Content-Length} above the limit, and unsafe headers. */
    ApiRequest(Endpoint<?> endpoint, HttpRequest head, QueryStringDecoder target) {
        this.endpoint = endpoint;
        this.headers = head.headers();
        this.target = target;
        long contentLength = HttpUtil.getContentLength(head, (long) endpoint.maxBodyBytes());
        validateBodyLength(contentLength);
        this.maxBodyBytes = (int) contentLength;
        validateQuery();
        if (endpoint.isWrite()) {
            WriteHeaders.validate(head);
        }
    }

    /** A handler of a write endpoint calls this if the request has no effect, so that it may run again. */
    public void declareRepeatable() {
        isDeclaredRepeatable = true;
    }

    /** A handler calls this before it returns. The events are recorded with the status of the response. */
    public void setAuditEvents(List<AuditEvent> events) {
        auditEvents = events;
    }

    List<AuditEvent> getAuditEvents() {
        return auditEvents;
    }

    boolean isRepeatable() {
        return isDeclaredRepeatable || !endpoint.isWrite();
    }

    void appendBody(ByteBuf part) {
        validateBodyLength(bodyLength + part.readableBytes());
        for (int offset = part.readerIndex(); offset < part.writerIndex(); ) {
            if (lastBlockLength == BLOCK_BYTES) {
                fullBlocks.add(lastBlock);
                lastBlock = new byte[BLOCK_BYTES];
                lastBlockLength = 0;
            }
            int byteCount = Math.min(part.writerIndex() - offset, BLOCK_BYTES - lastBlockLength);
            int newLength = lastBlockLength + byteCount;
            if (newLength > lastBlock.length) {
                int doubledLength = Math.min(2 * lastBlock.length, Math.min(maxBodyBytes, BLOCK_BYTES));
                lastBlock = Arrays.copyOf(lastBlock, Math.max(newLength, doubledLength));
            }
            part.getBytes(offset, lastBlock, lastBlockLength, byteCount);
            lastBlockLength = newLength;
            offset += byteCount;
        }
        bodyLength += part.readableBytes();
    }

    int getBodyLength() {
        return bodyLength;
    }

    /** Joins the blocks at the first call, which for a large body is on a worker thread. */
    public byte[] getBody() {
        if (lastBlock.length != bodyLength) {
            ByteBuffer body = ByteBuffer.allocate(bodyLength);
            fullBlocks.forEach(body::put);
            fullBlocks.clear();
            lastBlock = body.put(lastBlock, 0, lastBlockLength).array();
        }
        return lastBlock;
    }

    /** Returns the values of the header {@code name}, joined by commas as HTTP defines for a repeated header. */
    public @Nullable String findHeader(String name) {
        Iterator<String> values = headers.valueStringIterator(name);
        String value = values.hasNext() ? values.next() : null;
        return values.hasNext() ? String.join(", ", headers.getAll(name)) : value;
    }

    public @Nullable String findQueryValue(String name) {
        List<String> values = target.parameters().get(name);
        return values == null ? null : values.getFirst();
    }

    /** Returns the {@link Endpoint#NAME} in the path. A valid one needs no percent-encoding. */
    public String getName() {
        return Objects.requireNonNull(endpoint.findName(target.rawPath()));
    }

    public boolean getQueryFlag(String name) {
        return switch (findQueryValue(name)) {
            case null -> false;
            case "false" -> false;
            case "true" -> true;
            default ->
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST, "query parameter '" + name + "' must be true or false");
        };
    }

    /**
     * Decodes the coordinate in the path, whose separators are either all {@code /} or all {@code %2F}. Library decoders
     * replace invalid UTF-8, which would merge distinct paths.
     */
    public String getCoordinate() {
        String encoded = target.rawPath().substring(endpoint.getCoordinateOffset());
        if (encoded.contains("/") && (encoded.contains("%2F") || encoded.contains("%2f"))) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE,
                    "coordinate has both '/' and '%2F'; a segment cannot contain a slash, so use one of them for every separator");
        }
        ByteBuffer bytes = ByteBuffer.allocate(encoded.length());
        for (int index = 0; index < encoded.length(); ) {
            boolean isEscape = encoded.charAt(index) == '%';
            bytes.put((byte) (isEscape ? decodeEscape(encoded, index) : encoded.charAt(index)));
            index += isEscape ? 3 : 1;
        }
        try {
            return UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException _) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE, "coordinate is not valid UTF-8 at byte offset " + bytes.position());
        }
    }

    private static int decodeEscape(String encoded, int index) {
        if (index + 2 >= encoded.length()
                || !HexFormat.isHexDigit(encoded.charAt(index + 1))
                || !HexFormat.isHexDigit(encoded.charAt(index + 2))) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE,
                    "coordinate has an invalid percent-encoding at offset " + index + "; encode a percent sign as %25");
        }
        return HexFormat.fromHexDigits(encoded, index + 1, index + 3);
    }

    private void validateBodyLength(long byteCount) {
        if (byteCount > 0 && endpoint.maxBodyBytes() == 0) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, endpoint.method() + " " + endpoint.path() + " takes no request body");
        }
        if (byteCount > endpoint.maxBodyBytes()) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the request body has at least " + byteCount + " bytes; the limit is " + endpoint.maxBodyBytes());
        }
    }

    private void validateQuery() {
        Map<String, List<String>> parameters;
        try {
            parameters = target.parameters();
        } catch (IllegalArgumentException _) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the query has an invalid percent-encoding");
        }
        parameters.forEach((name, values) -> {
            if (!endpoint.queryNames().contains(name) || values.size() > 1) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "query parameter '" + name + "' is unknown or repeated; " + endpoint.method() + " "
                                + endpoint.path() + " takes " + endpoint.queryNames());
            }
        });
        if (target.uri().indexOf('#') >= 0) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the request target has a '#'; encode it as %23");
        }
    }
}
