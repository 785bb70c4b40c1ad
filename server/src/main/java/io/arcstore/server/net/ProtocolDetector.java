package io.arcstore.server.net;

import io.arcstore.server.http.TlsRecordGate;
import io.arcstore.server.security.ServerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one port serve TLS, HTTP and the native protocol. Their first bytes differ: a TLS handshake record starts with 22, an
 * HTTP method with a letter, and the length of a hello with 0.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
    private static final byte TLS_HANDSHAKE = 22;

    private final @Nullable ServerTls tls;
    private final Supplier<List<ChannelHandler>> httpHandlers;

    ProtocolDetector(@Nullable ServerTls tls, Supplier<List<ChannelHandler>> httpHandlers) {
        this.tls = tls;
        this.httpHandlers = httpHandlers;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        byte firstByte = input.getByte(input.readerIndex());
        List<ChannelHandler> handlers = List.of();
        if (firstByte == TLS_HANDSHAKE && tls != null) {
            handlers = List.of(
                    new TlsRecordGate(),
                    tls.getIdentity().acceptor().newHandler(context.alloc(), ServerTls.HANDSHAKE_EXECUTOR),
                    new ProtocolDetector(null, httpHandlers));
        } else if (firstByte >= 'A' && firstByte <= 'Z') {
            handlers = httpHandlers.get();
        } else if (context.pipeline().get(TlsRecordGate.class) != null) {
            context.pipeline().remove(TlsRecordGate.class);
        }
        handlers.reversed().forEach(handler -> context.pipeline().addAfter(context.name(), null, handler));
        context.pipeline().remove(this);
    }
}
