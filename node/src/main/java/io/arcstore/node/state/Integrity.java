package io.arcstore.node.state;

/** Whether a replica can read all of its documents, as far as it knows. */
public enum Integrity {
    INTACT,
    /** The replica awaits a snapshot from another owner. */
    DAMAGED,
    /** Every other owner has answered, and none has the arc intact and current. */
    UNREPAIRABLE
}
