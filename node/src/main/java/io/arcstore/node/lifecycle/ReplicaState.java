package io.arcstore.node.lifecycle;

/** Where a replica is in its lifecycle. {@link Recovery} yields one of the first three, and {@link ReplicaLifecycle} makes every transition. */
enum ReplicaState {
    /** Its state machine is in the document store, and it is opened before the node takes input. */
    STORED,
    /** The store is from before the split that created it. It keeps its entries until the parent applies that split again. */
    AWAITING_SPLIT,
    /** It has no state machine, but keeps its hard state and its entries. It is opened when a peer addresses it. */
    EMPTY,
    /** It has a Raft instance. */
    OPEN,
    /** Its deletion is in the document store but not durable, so a crash may bring it back. */
    DESTROYING
}
