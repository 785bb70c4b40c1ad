package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.routing.Router;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every lookup fails, so no socket is opened. */
class ConnectorTest {
    private static final String SLOW_ADDRESS = "slow:1";
    private static final String FAST_ADDRESS = "fast:1";

    private final CompletableFuture<Void> slowLookup = new CompletableFuture<>();
    private final BlockingQueue<String> closedAddresses = new LinkedBlockingQueue<>();
    private final EventLoop eventLoop = new DefaultEventLoop();
    private final Router router = new Router(
            new ManualScheduler(),
            new SplittableRandom(1),
            (address, nodeId, callId, request) -> {},
            List.of(FAST_ADDRESS));
    private final Connector connector =
            new Connector(ClientOptions.of(List.of(FAST_ADDRESS), "secret"), this::resolveAddress);
    private final AtomicInteger lookupCount = new AtomicInteger();

    @AfterEach
    void stopThreads() {
        slowLookup.complete(null);
        connector.close();
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void repeatedAttemptsOnASlowHostDelayNoOtherHost() throws InterruptedException {
        int attemptCount = 16;
        for (int index = 0; index < attemptCount; index++) {
            openSocket(SLOW_ADDRESS);
        }

        openSocket(FAST_ADDRESS);

        assertThat(pollClosedAddress()).isEqualTo(FAST_ADDRESS);
        slowLookup.complete(null);
        for (int index = 0; index < attemptCount; index++) {
            assertThat(pollClosedAddress()).isEqualTo(SLOW_ADDRESS);
        }
    }

    @Test
    void completedLookupIsNotReused() throws InterruptedException {
        for (int index = 0; index < 2; index++) {
            openSocket(FAST_ADDRESS);
            assertThat(pollClosedAddress()).isEqualTo(FAST_ADDRESS);
        }

        assertThat(lookupCount).hasValue(2);
    }

    private List<InetSocketAddress> resolveAddress(String address) {
        lookupCount.incrementAndGet();
        if (address.equals(SLOW_ADDRESS)) {
            slowLookup.join();
        }
        throw new IllegalStateException("unknown host in " + address);
    }

    private void openSocket(String address) {
        connector.openSocket(
                address,
                new Bootstrap().group(eventLoop),
                new NodeConnection(
                        address,
                        new Hello.Client("secret"),
                        router,
                        eventLoop,
                        new DropDetector(new AtomicInteger()),
                        () -> closedAddresses.add(address)));
    }

    private String pollClosedAddress() throws InterruptedException {
        return closedAddresses.poll(10, TimeUnit.SECONDS);
    }
}
