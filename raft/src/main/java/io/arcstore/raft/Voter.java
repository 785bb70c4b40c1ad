package io.arcstore.raft;

/**
 * One member of a voter set: a node, and the incarnation id of the one replica instance on it whose votes count.
 *
 * <p>A replica that cannot prove its disk current draws a new random incarnation id, and so is a different Raft server that happens to
 * hold a copy of the log. It rejoins through a membership change. Hence nothing depends on what such a disk remembers.
 */
public record Voter(String nodeId, long incarnationId) {
    /** The incarnation id of a demoted voter. It still counts toward the size of a majority, but nobody votes for it. */
    public static final long DEMOTED = 0;
    /** The incarnation id of each voter when a cluster is created. No instance draws it. */
    public static final long UNCLAIMED = -1;

    public boolean isDemoted() {
        return incarnationId == DEMOTED;
    }
}
