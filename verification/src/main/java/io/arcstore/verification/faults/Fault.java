package io.arcstore.verification.faults;

/** What a round can do to the cluster. */
enum Fault {
    KILL(Category.PROCESS),
    KILL_MAJORITY(Category.PROCESS),
    KILL_ALL(Category.PROCESS),
    /** SIGTERM: the node hands over its leaderships and exits. */
    TERMINATE(Category.PROCESS),
    PAUSE(Category.PROCESS),
    /** One node is stopped for 20 to 80 ms four times per second, so reads avoid it and its leaderships move. */
    FREEZE(Category.PROCESS),
    /** One node exchanges no packet with its peers. */
    ISOLATE(Category.NETWORK),
    /** Two groups of nodes exchange no packet. */
    PARTITION(Category.NETWORK),
    ONE_WAY_PARTITION(Category.NETWORK),
    /** Each direction of each link fails independently. */
    PARTIAL_PARTITION(Category.NETWORK),
    DROP_CLIENT_REPLIES(Category.NETWORK),
    /** One node loses 5% of the packets on all of its connections. */
    PACKET_LOSS(Category.NETWORK),
    /** All nodes reboot, one perhaps on an old disk, and an owner of the controller stays down. */
    POWER_CUT(Category.POWER),
    EMPTY_DISK(Category.DISK),
    OLD_DISK(Category.DISK),
    CORRUPT_FILE(Category.DISK),
    /** Bit flips at random offsets in the tables and logs of all owners of an arc but one. */
    DAMAGE_RUNNING_NODES(Category.DAMAGE),
    DAMAGE_STOPPED_NODES(Category.DAMAGE),
    /** A bit flip in a different document on each owner of an arc, running or stopped. */
    DAMAGE_ALL_TABLES(Category.DAMAGE),
    DAMAGE_ALL_LOGS(Category.DAMAGE),
    /** Maximum-size documents are stored until some disks are full. */
    DISK_FILLED_BY_WRITES(Category.SPACE),
    /** Another program takes the last free byte of some disks. */
    DISK_FILLED_EXTERNALLY(Category.SPACE),
    MAXIMUM_REQUESTS(Category.LOAD),
    /** Backups run during transient faults, and one after them. */
    BACKUP(Category.BACKUP),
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
        POWER,
        DISK,
        DAMAGE,
        SPACE,
        LOAD,
        BACKUP,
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

    boolean needsMount() {
        return category == Category.SPACE;
    }

    /** Returns whether the fault leaves all disks and the topology intact, so that any number of them can overlap. */
    boolean isTransient() {
        return category == Category.PROCESS || category == Category.NETWORK;
    }
}
