package io.arcstore.client;

import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** The node's end of one connection, driven by a test with blocking calls. */
record ScriptedSocket(Socket socket) implements AutoCloseable {
    Hello answerHello(HelloReply reply) throws IOException {
        Hello hello = Frames.readHello(readBody()).hello();
        writeFrame(Frames.HELLO_REPLY, reply);
        return hello;
    }

    RequestFrame readRequest() throws IOException {
        return Frames.REQUEST.readWhole(readBody());
    }

    void writeResponse(RequestFrame request, Response response) throws IOException {
        writeFrame(Frames.RESPONSE, new ResponseFrame(request.callId(), response, null));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private ByteBuf readBody() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return Unpooled.wrappedBuffer(input.readNBytes(input.readInt()));
    }

    private <T> void writeFrame(Codec<T> codec, T value) throws IOException {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(codec, value, frame);
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
    }
}
