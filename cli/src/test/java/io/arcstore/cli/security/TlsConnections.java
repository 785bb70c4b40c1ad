package io.arcstore.cli.security;

import io.arcstore.client.Addresses;
import io.arcstore.client.ClientTls;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Connects to the nodes of a test with chosen credentials. */
final class TlsConnections {
    private TlsConnections() {}

    /** {@code identity} is the TLS directory whose certificate is presented. */
    static SSLContext createContext(Path caFile, @Nullable Path identity) throws SSLException {
        SslContextBuilder builder = ClientTls.createBuilder(caFile).sslProvider(SslProvider.JDK);
        if (identity != null) {
            builder.keyManager(
                    identity.resolve("tls.crt").toFile(),
                    identity.resolve("tls.key").toFile());
        }
        return ((JdkSslContext) builder.build()).context();
    }

    static Socket openSocket(SSLContext context, String address) throws IOException {
        InetSocketAddress remote = Addresses.resolveAddress(address);
        return context.getSocketFactory().createSocket(remote.getAddress(), remote.getPort());
    }

    /** Sends the hello of a peer to the node {@code n1}. */
    static boolean isPeerAccepted(Socket socket, String token) throws IOException {
        try {
            ByteBuf hello = Unpooled.buffer();
            Frames.writeHello(
                    new Hello.Peer(token, "test", "127.0.0.1:" + socket.getLocalPort(), "n1", true, 0, null), hello);
            hello.readBytes(socket.getOutputStream(), hello.readableBytes());
            DataInputStream input = new DataInputStream(socket.getInputStream());
            return Frames.HELLO_REPLY.decode(input.readNBytes(input.readInt())) instanceof HelloReply.Accepted;
        } catch (SSLException | SocketException _) {
            return false;
        }
    }
}
