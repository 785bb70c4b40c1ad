package io.arcstore.raft;

/**
 * One seat of a voter set: a node, and the token of the one replica instance on it whose votes count.
 *
 * <p>A replica that cannot prove its disk current draws a new random token, and so is a different Raft server that happens to
 * hold a copy of the log. It rejoins through a membership change. Hence nothing depends on what such a disk remembers.
 */
public record Voter(String nodeId, long token) {
    /** The token of a demoted seat. It still counts toward the size of a majority, but nobody votes for it. */
    public static final long VACANT = 0;
    /** The token of each seat when a cluster is created. No instance draws it. */
    public static final long UNCLAIMED = -1;

    public boolean isVacant() {
        return token == VACANT;
    }
}
