package io.arcstore.verification.faults;

/** What a round can do to the cluster. */
enum Fault {
    KILL(Category.PROCESS),
    KILL_MAJORITY(Category.PROCESS),
    KILL_ALL(Category.PROCESS),
    /** SIGTERM: the node hands over its leaderships and exits. */
    TERMINATE(Category.PROCESS),
    PAUSE(Category.PROCESS),
    /** One node exchanges no packet with its peers. */
    ISOLATE(Category.NETWORK),
    /** Two groups of nodes exchange no packet. */
    PARTITION(Category.NETWORK),
    ONE_WAY_PARTITION(Category.NETWORK),
    /** Each direction of each link fails independently. */
    PARTIAL_PARTITION(Category.NETWORK),
    DROP_CLIENT_REPLIES(Category.NETWORK),
    EMPTY_DISK(Category.DISK),
    OLD_DISK(Category.DISK),
    CORRUPT_FILE(Category.DISK),
    ADD_NODE(Category.MEMBERSHIP),
    REMOVE_NODE(Category.MEMBERSHIP),
    REPLACE_NODE(Category.MEMBERSHIP),
    REPLACE_DEAD_NODE(Category.MEMBERSHIP),
    SET_WEIGHT(Category.MEMBERSHIP),
    DRAIN_NODE(Category.DRAIN),
    DRAIN_WITH_RESTART(Category.DRAIN),
    DRAIN_WITH_PAUSED_PEER(Category.DRAIN),
    DRAIN_WITH_ISOLATED_PEER(Category.DRAIN),
    DRAIN_WITH_BACKLOG(Category.DRAIN);

    /** Determines the class that injects a fault, and the faults that it is combined with. */
    enum Category {
        PROCESS,
        NETWORK,
        DISK,
        MEMBERSHIP,
        DRAIN
    }

    private final Category category;

    Fault(Category category) {
        this.category = category;
    }

    Category getCategory() {
        return category;
    }

    boolean needsFirewall() {
        return category == Category.NETWORK || this == DRAIN_WITH_ISOLATED_PEER;
    }

    /** Returns whether the fault leaves all disks and the topology intact, so that any number of them can overlap. */
    boolean isTransient() {
        return category == Category.PROCESS || category == Category.NETWORK;
    }
}
