package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.index.UniqueViolations;
import io.arcstore.model.json.JsonWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A response whose body is rendered later, so that the I/O thread of the client never does it.
 *
 * @param estimatedBytes decides whether an event loop or a worker thread renders the body
 */
public record Reply(
        HttpResponseStatus status,
        String contentType,
        Map<String, String> headers,
        long estimatedBytes,
        Supplier<ByteBuf> body) {
    public static final String JSON_TYPE = "application/json";

    private static final Logger LOG = LoggerFactory.getLogger(Reply.class);
    private static final int MAX_DIRECT_BYTES = 64 << 10;
    private static final HttpHeadersFactory UNVALIDATED_HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("Content-Type");
    private static final AsciiString CONTENT_LENGTH = AsciiString.cached("Content-Length");
    private static final AsciiString CACHE_CONTROL = AsciiString.cached("Cache-Control");
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("X-Content-Type-Options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

    public static Reply ofBytes(String contentType, byte[] bytes) {
        return new Reply(
                HttpResponseStatus.OK, contentType, Map.of(), bytes.length, () -> Unpooled.wrappedBuffer(bytes));
    }

    public static Reply ofJson(Consumer<JsonWriter> fields) {
        return ofJson(64, fields);
    }

    public static Reply ofJson(long estimatedBytes, Consumer<JsonWriter> fields) {
        return new Reply(HttpResponseStatus.OK, JSON_TYPE, Map.of(), estimatedBytes, () -> {
            // The socket takes a direct buffer without a copy, but only the heap has a budget for large replies.
            ByteBuf output = estimatedBytes <= MAX_DIRECT_BYTES
                    ? ByteBufAllocator.DEFAULT
                            .directBuffer(InlineHead.RESERVED_BYTES + (int) estimatedBytes)
                            .setIndex(InlineHead.RESERVED_BYTES, InlineHead.RESERVED_BYTES)
                    : Unpooled.buffer(Math.toIntExact(estimatedBytes));
            try {
                JsonWriter.writeObject(new ByteBufOutputStream(output), fields);
                return output.retain();
            } finally {
                output.release();
            }
        });
    }

    public static Reply ofError(ErrorCode code, String message) {
        return ofError(code, message, OptionalInt.empty());
    }

    private static Reply ofError(ErrorCode code, String message, OptionalInt operationIndex) {
        Reply reply = ofError(getStatus(code), code.name(), message, operationIndex);
        return switch (code) {
            case UNAUTHENTICATED -> reply.withHeader("WWW-Authenticate", "Bearer");
            case OVERLOADED, UNAVAILABLE, DRAINING -> reply.withHeader("Retry-After", "1");
            default -> reply;
        };
    }

    static Reply ofError(HttpResponseStatus status, String code, String message) {
        return ofError(status, code, message, OptionalInt.empty());
    }

    private static Reply ofError(HttpResponseStatus status, String code, String message, OptionalInt operationIndex) {
        return ofJson(writer -> addError(writer, code, message, operationIndex)).withStatus(status);
    }

    private static JsonWriter addError(JsonWriter writer, String code, String message, OptionalInt operationIndex) {
        writer.addString("error", code).addString("message", message);
        operationIndex.ifPresent(index -> writer.addLong("operation_index", index));
        return writer;
    }

    /** A failure other than an {@link ArcstoreException} is a defect, after which a write may have been applied. */
    public static Reply ofFailure(Throwable failure) {
        if (unwrapFailure(failure) instanceof ArcstoreException refusal) {
            Reply reply = ofError(refusal.getCode(), String.valueOf(refusal.getMessage()), refusal.getOperationIndex());
            String indexName = UniqueViolations.findIndexName(refusal);
            if (indexName != null) {
                return ofJson(writer -> addError(
                                        writer,
                                        refusal.getCode().name(),
                                        String.valueOf(refusal.getMessage()),
                                        refusal.getOperationIndex())
                                .addString("index", indexName))
                        .withStatus(reply.status());
            }
            return refusal instanceof UnsupportedMediaException
                    ? reply.withStatus(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE)
                    : reply;
        }
        LOG.error("A request failed with an unexpected exception; report this stack trace as a bug", failure);
        return ofError(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the log of the server");
    }

    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    public Reply withStatus(HttpResponseStatus newStatus) {
        return new Reply(newStatus, contentType, headers, estimatedBytes, body);
    }

    public Reply withHeader(String name, String value) {
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new Reply(status, contentType, newHeaders, estimatedBytes, body);
    }

    FullHttpResponse renderResponse() {
        ByteBuf content = body.get();
        // Only the entries of headers need validation; the other values never come from a request.
        HttpHeaders head = (headers.isEmpty() ? UNVALIDATED_HEADERS : DefaultHttpHeadersFactory.headersFactory())
                .newHeaders()
                .add(CONTENT_TYPE, contentType)
                .addInt(CONTENT_LENGTH, content.readableBytes())
                .add(CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        headers.forEach(head::set);
        return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content, head, EmptyHttpHeaders.INSTANCE);
    }

    static HttpResponseStatus getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_COORDINATE, INVALID_DOCUMENT, INVALID_REQUEST, NOT_LOCAL -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CURSOR_EXPIRED -> HttpResponseStatus.GONE;
            case RESUME_REFUSED, UNIQUE_VIOLATION -> HttpResponseStatus.CONFLICT;
            case CONDITION_FAILED -> HttpResponseStatus.PRECONDITION_FAILED;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case OVERLOADED, NO_READ_MEMORY -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case DRAINING, UNAVAILABLE, STALE_EPOCH, NOT_OWNER, STALE_FLOOR, SPANS_ARCS ->
                HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case DATA_DAMAGED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
            case DISK_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
        };
    }
}
