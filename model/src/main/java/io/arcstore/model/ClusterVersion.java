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
    /** The version of a stored topology that has none. */
    public static final ClusterVersion INITIAL = new ClusterVersion(4, 4);

    /** Replaces a version that {@link #admitsUnsupportedReleases}, once no node runs an earlier release than this one. */
    public static final ClusterVersion AFTER_FULL_STOP =
            new ClusterVersion(Release.MINIMUM.formatVersion(), Release.CURRENT.formatVersion());

    /** Returns the version of a cluster that {@code release} has created or finalized. */
    public static ClusterVersion of(Release release) {
        return new ClusterVersion(release.formatVersion(), release.formatVersion());
    }

    /** Returns whether a member may run, or be rolled back to, a release before {@link Release#MINIMUM}. */
    public boolean admitsUnsupportedReleases() {
        return required < Release.MINIMUM.formatVersion();
    }

    /** Throws INVALID_REQUEST if a node of this release must not join the running cluster that has this version. */
    public void checkJoin() {
        if (admitsUnsupportedReleases()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the cluster has format version " + required + ", so release " + Release.CURRENT.version()
                            + " cannot join it; run release " + Release.MINIMUM.version()
                            + " on every node, and then its 'arcstore cluster finalize-upgrade'");
        }
    }

    public boolean isEnabled(Feature feature) {
        return enabled >= feature.getFormatVersion();
    }

    /** Returns the protocol version below which no release may run as a node. */
    public int getRequiredProtocolVersion() {
        return Release.toProtocolVersion(required);
    }

    /** Throws INVALID_REQUEST unless {@code release} may run as a node of the cluster. */
    public void checkRelease(Release release) {
        if (release.formatVersion() < getRequiredProtocolVersion()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "release " + release.version() + " has format version " + release.formatVersion()
                            + ", but the cluster was finalized at version " + required
                            + "; run this node on the newer release");
        }
    }
}
