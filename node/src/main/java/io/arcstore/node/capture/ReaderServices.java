package io.arcstore.node.capture;

import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.Scheduler;

/** What the {@link ChangeReader}s of one node share. */
public record ReaderServices(
        Scheduler scheduler,
        TopologyCache topology,
        PartitionRouter router,
        PeerCalls calls,
        ByteSemaphore memory,
        ReplicaRegistry replicas) {}
