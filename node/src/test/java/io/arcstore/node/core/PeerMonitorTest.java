package io.arcstore.node.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.NodeHealth;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage.Heartbeat;
import io.arcstore.raft.PeerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The peer shares no arc and expects no replies, so the monitor needs no outbox. */
class PeerMonitorTest {
    private static final long DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final PeerMonitor monitor = new PeerMonitor(
            "n1", scheduler, null, new ActivityTimer(scheduler, DEMOTION_NANOS, () -> {}), DEMOTION_NANOS, () -> null);

    @Test
    void formerPeerIsNotReachableUntilItHearsThisNodeAgain() {
        receiveHeartbeat(true);
        for (int round = 0; round < 10; round++) {
            scheduler.advanceMillis(100);
            monitor.sendHeartbeats(Map.of(), NodeHealth.HEALTHY);
        }
        List<PeerState> states = new ArrayList<>();
        monitor.setListener((peerId, _) -> states.add(monitor.getState(peerId)));

        receiveHeartbeat(false);
        receiveHeartbeat(true);

        assertThat(states).containsExactly(PeerState.REACHABLE);
    }

    private void receiveHeartbeat(boolean isReceiving) {
        Heartbeat heartbeat = new Heartbeat(false, isReceiving, NodeHealth.HEALTHY, 0, null, null, null);
        monitor.onFrame("n2", new PeerFrame("cluster", 1, 1, List.of(heartbeat), 0, PeerFrame.NO_TIME));
        monitor.onHeartbeat("n2", heartbeat);
    }
}
