package io.arcstore.verification.simulation;

/** The faults of a seeded run. Each lasts for a random time. */
enum FaultKind {
    KILL,
    POWER_LOSS,
    /** Cuts the power of several nodes at once, often all of them. */
    CLUSTER_POWER_LOSS,
    /** Hangs the log of every node, and then cuts the power of all, which drops everything logged meanwhile. */
    POWER_LOSS_BEFORE_SYNC,
    GRACEFUL_RESTART,
    PAUSE,
    CLIENT_PAUSE,
    FROZEN_CLOCK,
    CLOCK_JUMP,
    /** Cuts one node off from the other nodes, but not from the clients. */
    ISOLATION,
    /** Blocks either all frames to one node or all frames from it. */
    ONE_WAY_ISOLATION,
    /** Divides the nodes and the clients into two sides. */
    PARTITION,
    ONE_WAY_PARTITION,
    /** Cuts a single pair of hosts. */
    PARTIAL_PARTITION,
    CONNECTION_RESET,
    /** Delays, loses, duplicates and reorders messages on every link. */
    DEGRADED_NETWORK,
    /** Holds one kind of message from or to one node, and delivers it when the fault ends. */
    HELD_MESSAGES,
    SLOW_DISK,
    HUNG_LOG,
    HUNG_STORE,
    FULL_DISK,
    FAILED_SYNC,
    /** Restarts a node whose log has lost a range of records to damage. */
    DAMAGED_LOG,
    EMPTY_DISK,
    ROLLED_BACK_DISK
}
