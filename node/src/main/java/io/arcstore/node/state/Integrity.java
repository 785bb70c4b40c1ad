package io.arcstore.node.state;

/** Whether a replica can read all of its documents, as far as it knows. */
public enum Integrity {
    INTACT,
    /** Some documents await their repair from another owner. */
    DAMAGED,
    /** Every other owner has answered, and none has an intact copy of some key range. */
    UNREPAIRABLE
}
