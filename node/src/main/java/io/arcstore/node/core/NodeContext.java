package io.arcstore.node.core;

import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.protocol.Scheduler;
import java.util.random.RandomGenerator;

/** The services of one node, all confined to its event loop. */
public record NodeContext(
        String nodeId,
        NodeOptions options,
        Scheduler scheduler,
        RandomGenerator random,
        Counters counters,
        BufferedStore store,
        SharedLog log,
        TopologyCache topology,
        Outbox outbox,
        PeerMonitor peers,
        PeerCalls calls) {
    public long getNanos() {
        return scheduler.getNanos();
    }
}
