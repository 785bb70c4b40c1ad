package io.arcstore.server.net;

import io.arcstore.server.http.HttpService;
import io.arcstore.server.security.ServerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets one port serve TLS, HTTP and the native protocol. Their first bytes differ: a TLS handshake record starts with 22, an
 * HTTP method with a letter, and the length of a hello with 0.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
    private static final byte TLS_HANDSHAKE = 22;

    private final @Nullable ServerTls tls;
    private final HttpService<?> http;

    ProtocolDetector(@Nullable ServerTls tls, HttpService<?> http) {
        this.tls = tls;
        this.http = http;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        byte firstByte = input.getByte(input.readerIndex());
        List<ChannelHandler> handlers = List.of();
        if (firstByte == TLS_HANDSHAKE && tls != null) {
            handlers = List.of(
                    tls.getIdentity().acceptor().newHandler(context.alloc(), ServerTls.HANDSHAKE_EXECUTOR),
                    new ProtocolDetector(null, http));
        } else if (firstByte >= 'A' && firstByte <= 'Z') {
            handlers = http.createHandlers(context.channel());
        }
        handlers.reversed().forEach(handler -> context.pipeline().addAfter(context.name(), null, handler));
        context.pipeline().remove(this);
    }
}
