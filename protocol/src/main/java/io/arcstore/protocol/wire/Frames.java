package io.arcstore.protocol.wire;

import io.arcstore.model.Release;
import io.arcstore.protocol.PeerFrame;
import io.netty.buffer.ByteBuf;

/**
 * The connection protocol. A frame is a 4-byte big-endian length, then a body of that many bytes.
 *
 * <p>The side that connects sends a {@link Hello}, preceded in its body by {@link #MAGIC} and its version, and may
 * send further frames without waiting. The node answers with a {@link HelloReply}. After that, a client sends
 * {@link RequestFrame}s and receives {@link ResponseFrame}s, and peers exchange {@link PeerFrame}s. A malformed or
 * oversized frame closes the connection.
 */
public final class Frames {
    /** "ARCS" in ASCII. */
    public static final int MAGIC = 0x41524353;

    public static final int LENGTH_BYTES = Integer.BYTES;

    public static final int MAX_HELLO_BYTES = 4 << 10;
    public static final int MAX_REQUEST_BYTES = 20 << 20;
    public static final int MAX_RESPONSE_BYTES = 64 << 20;
    public static final int MAX_PEER_FRAME_BYTES = 64 << 20;
    /** Bounds the heap that a request of many tiny elements takes. The topology of 1,000 nodes has about 130,000. */
    public static final int MAX_REQUEST_ELEMENTS = 400_000;

    public static final Codec<HelloReply> HELLO_REPLY = Codec.of(HelloReply.class);
    public static final Codec<RequestFrame> REQUEST =
            Codec.of(RequestFrame.class).withMaxElementCount(MAX_REQUEST_ELEMENTS);
    public static final Codec<ResponseFrame> RESPONSE = Codec.of(ResponseFrame.class);
    public static final Codec<PeerFrame> PEER = Codec.of(PeerFrame.class);
    private static final Codec<Hello> HELLO = Codec.of(Hello.class);

    private Frames() {}

    /**
     * Appends a whole frame to {@code output}. Its body is read with {@link Codec#readWhole}. A {@link GatheringBuffer}
     * takes only one frame.
     */
    public static <T> void writeFrame(Codec<T> codec, T value, ByteBuf output) {
        Primitives.writeWithLength(output, () -> codec.write(value, output));
    }

    /** Appends the first frame of a connection to {@code output}. */
    public static void writeHello(Hello hello, ByteBuf output) {
        Primitives.writeWithLength(
                output, () -> HELLO.write(hello, output.writeInt(MAGIC).writeShort(Release.CURRENT.formatVersion())));
    }

    /** Reads the body of the first frame of a connection. */
    public static VersionedHello readHello(ByteBuf body) {
        if (body.readableBytes() < Integer.BYTES + Short.BYTES || body.readInt() != MAGIC) {
            throw new MalformedMessageException("the first frame is not an Arcstore hello");
        }
        int version = body.readUnsignedShort();
        if (version < Release.MINIMUM.formatVersion()) {
            throw new MalformedMessageException("protocol version is " + version + ", but release "
                    + Release.CURRENT.version() + " needs " + Release.MINIMUM.formatVersion()
                    + " or later; upgrade the client or gateway to release " + Release.MINIMUM.version()
                    + " or later. If this is a node, stop all nodes, and start them on release "
                    + Release.CURRENT.version());
        }
        return new VersionedHello(version, HELLO.readWhole(body));
    }

    /** A hello, and the newest protocol version that its sender knows. */
    public record VersionedHello(int version, Hello hello) {}
}
