package io.arcstore.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the head of a response into the buffer of its body. Netty's encoder yields two buffers, which the TLS handler then copies into a
 * third; see journal/node-http.md.
 */
final class InlineHead {
    /** The room before a body. It holds the head of a page with some entries of a history. */
    static final int RESERVED_BYTES = 640;

    private InlineHead() {}

    /** Returns the content of {@code response} with the head before it, or null if that has no room or another status than 200. */
    static @Nullable ByteBuf prependHead(FullHttpResponse response) {
        ByteBuf content = response.content();
        if (content.readerIndex() != RESERVED_BYTES
                || !content.isDirect()
                || !response.status().equals(HttpResponseStatus.OK)) {
            return null;
        }
        StringBuilder text = new StringBuilder(RESERVED_BYTES / 2).append("HTTP/1.1 200 OK\r\n");
        for (Iterator<Map.Entry<CharSequence, CharSequence>> headers =
                        response.headers().iteratorCharSequence();
                headers.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = headers.next();
            text.append(header.getKey().toString())
                    .append(": ")
                    .append(header.getValue().toString())
                    .append("\r\n");
        }
        byte[] head = text.append("\r\n").toString().getBytes(ISO_8859_1);
        int start = RESERVED_BYTES - head.length;
        return start < 0 ? null : content.setBytes(start, head).readerIndex(start);
    }
}
