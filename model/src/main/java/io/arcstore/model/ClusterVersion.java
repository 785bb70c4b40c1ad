package io.arcstore.model;

/**
 * The format versions that the controller has committed. Finalizing an upgrade raises {@code required}, waits until every
 * member has stored that, and only then raises {@code enabled}. So no release ever opens a disk, or joins a peer, that has
 * records which it does not know.
 *
 * @param enabled the newest version of any request, peer message, command or stored field that nodes may use
 * @param required the version below which no release may run as a node
 */
public record ClusterVersion(int enabled, int required) {
    /** The first version that upgrades online. A topology that has no version has this one. */
    public static final ClusterVersion INITIAL = new ClusterVersion(4, 4);

    /** Returns the version of a cluster that {@code release} has created or finalized. */
    public static ClusterVersion of(Release release) {
        return new ClusterVersion(release.formatVersion(), release.formatVersion());
    }

    /** Throws INVALID_REQUEST unless {@code release} may run as a node of the cluster. */
    public void checkRelease(Release release) {
        if (release.formatVersion() < required) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "release " + release.version() + " has format version " + release.formatVersion()
                            + ", but the cluster was finalized at version " + required
                            + "; run this node on the newer release");
        }
    }
}
