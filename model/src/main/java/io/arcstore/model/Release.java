package io.arcstore.model;

/**
 * A release of Arcstore.
 *
 * @param formatVersion the newest version of the messages and stored records that the release knows. It is also its protocol
 *     version.
 */
public record Release(String version, int formatVersion) {
    public static final Release CURRENT = new Release("0.3.1", 6);
}
