package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientConcurrencyTest {
    private final ClientConcurrency concurrency = new ClientConcurrency(0);
    private final List<ClientConcurrency.Client> clients =
            Stream.generate(concurrency::createClient).limit(100).toList();
    private long nowNanos;

    @Test
    void fewBusyClientsAreNotDelayedBesideIdleConnections() {
        assertThat(runPeriod(ClientConcurrency.MIN_CLIENT_COUNT, 1000)).isZero();
    }

    @Test
    void intervalFollowsTheClientsOfTheLastPeriod() {
        assertThat(runPeriod(100, 1)).isEqualTo(1000);
        assertThat(runPeriod(20, 3)).isEqualTo(500);
        assertThat(runPeriod(1, 1)).isZero();
    }

    private long runPeriod(int clientCount, int frameCount) {
        for (int index = 0; index < frameCount; index++) {
            clients.subList(0, clientCount).forEach(ClientConcurrency.Client::recordFrame);
        }
        nowNanos += ClientConcurrency.PERIOD_NANOS;
        concurrency.advanceTime(nowNanos);
        return concurrency.scaleInterval(1000);
    }
}
