package io.arcstore.node.port;

import io.arcstore.protocol.Scheduler;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.SavedFiles;
import java.util.random.RandomGenerator;

/** The host of a node. {@code random} must differ between starts, because it supplies the replica incarnation ids. */
public record NodePorts(
        Scheduler scheduler,
        RandomGenerator random,
        Transport transport,
        LogStore log,
        DocumentStore store,
        RestartMemory restartMemory,
        SavedFiles savedFiles) {}
