package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.port.MemoryBudget;
import io.arcstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
    @AutoClose
    private final NodeLoop loop = new NodeLoop(_ -> {});

    @AutoClose
    private final EmbeddedChannel channel = new EmbeddedChannel();

    private Connection connection;

    @BeforeEach
    void establishConnection() {
        Session session = new Session() {
            @Override
            public int getMaxFrameBytes() {
                return Frames.MAX_REQUEST_BYTES;
            }

            @Override
            public boolean admitLargeFrame(int length, ByteBuf prefix) {
                return length < Frames.MAX_REQUEST_BYTES;
            }

            @Override
            public void onFrame(ByteBuf body) {}
        };
        ByteBudget budget = new ByteBudget(MemoryBudget.ofHeap(256 << 20));
        connection = new Connection(new ConnectionSet(loop), budget, session);
        connection.establish(session, budget);
        channel.pipeline().addLast(connection);
    }

    /** A small frame, a large one, and one that is skipped. */
    @ParameterizedTest
    @ValueSource(ints = {1000, Connection.LARGE_FRAME_BYTES + 1, Frames.MAX_REQUEST_BYTES})
    void stalledFrameClosesTheConnection(int frameBytes) {
        channel.writeInbound(Unpooled.buffer().writeInt(frameBytes).writeZero(100));

        runTicks(Connection.TRANSFER_TIMEOUT_TICKS);
        assertThat(connection.isClosed()).isFalse();
        runTicks(1);
        assertThat(connection.isClosed()).isTrue();
    }

    @Test
    void neitherAStreamOfFramesNorBackPressureIsAStall() {
        channel.writeInbound(Unpooled.buffer().writeInt(1));
        for (int index = 0; index < 3; index++) {
            runTicks(Connection.TRANSFER_TIMEOUT_TICKS);
            channel.writeInbound(Unpooled.buffer().writeByte(0).writeInt(1));
        }
        connection.setReading(false);
        runTicks(2 * Connection.TRANSFER_TIMEOUT_TICKS);

        assertThat(connection.isClosed()).isFalse();
    }

    private void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            connection.checkTimeouts();
        }
    }
}
