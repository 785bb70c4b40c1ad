package io.arcstore.bench.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends a datagram to several {@link EchoCommand} processes at once, and waits for a majority. One thread sends. */
final class QuorumEcho implements AutoCloseable {
    private record Round(AtomicInteger missingReplyCount, CompletableFuture<Long> completion) {}

    private final DatagramChannel channel;
    private final Map<Long, Round> rounds = new ConcurrentHashMap<>();
    private long nextRoundId;

    QuorumEcho() throws IOException {
        channel = DatagramChannel.open().bind(null);
        Thread.ofPlatform().name("bench-echo-receiver").daemon().start(this::receiveReplies);
    }

    /** Returns the {@link System#nanoTime} of the reply that completes a majority. The caller sets the timeout. */
    CompletableFuture<Long> sendRound(List<InetSocketAddress> targets) throws IOException {
        long roundId = nextRoundId++;
        var completion = new CompletableFuture<Long>();
        rounds.put(roundId, new Round(new AtomicInteger(targets.size() / 2 + 1), completion));
        var _ = completion.whenComplete((_, _) -> rounds.remove(roundId));
        for (InetSocketAddress target : targets) {
            channel.send(ByteBuffer.allocate(Long.BYTES).putLong(0, roundId), target);
        }
        return completion;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void receiveReplies() {
        ByteBuffer reply = ByteBuffer.allocate(Long.BYTES);
        try {
            while (true) {
                channel.receive(reply.clear());
                Round round = rounds.get(reply.getLong(0));
                if (round != null && round.missingReplyCount.decrementAndGet() == 0) {
                    round.completion.complete(System.nanoTime());
                }
            }
        } catch (ClosedChannelException _) {
            rounds.clear();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
