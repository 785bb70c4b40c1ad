package io.arcstore.node;

import io.arcstore.node.port.DocumentStore;
import io.arcstore.node.port.LogStore;
import io.arcstore.node.port.RestartMemory;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.Scheduler;
import java.util.random.RandomGenerator;

/** The host of a node. {@code random} must differ between starts, because it supplies the replica tokens. */
public record NodePorts(
        Scheduler scheduler,
        RandomGenerator random,
        Transport transport,
        LogStore log,
        DocumentStore store,
        RestartMemory restartMemory) {}
