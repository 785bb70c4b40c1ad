package io.arcstore.model;

/**
 * A release of Arcstore.
 *
 * @param formatVersion the newest version of the messages and stored records that the release enables
 */
public record Release(String version, int formatVersion) {
    /** The format version of every unfinished {@link Feature}. It is above that of any release, and only tests enable it. */
    public static final int UNFINISHED_FORMAT_VERSION = 1000;

    public static final Release CURRENT = new Release("0.4.0", 7);

    /** The oldest release whose nodes and clients run together with this one. */
    public static final Release MINIMUM = new Release("0.3.1", 6);

    /** The target of a test that creates or finalizes a cluster with the unfinished features. */
    public static final Release WITH_UNFINISHED_FEATURES = new Release(CURRENT.version(), UNFINISHED_FORMAT_VERSION);

    /** Returns the protocol version of the oldest release that knows {@code formatVersion}. */
    public static int toProtocolVersion(int formatVersion) {
        return formatVersion == UNFINISHED_FORMAT_VERSION ? CURRENT.formatVersion() : formatVersion;
    }

    /** Returns the newest format version that both sides of a connection with {@code protocolVersion} can decode. */
    public static int toFormatVersion(int protocolVersion) {
        return protocolVersion == CURRENT.formatVersion() ? UNFINISHED_FORMAT_VERSION : protocolVersion;
    }
}
