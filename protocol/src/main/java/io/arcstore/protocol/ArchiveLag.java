package io.arcstore.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The state of the archive, from the node that coordinates it. The components are those of {@link ArchiveResponse.Progress}, without
 * what only an administrator may read.
 *
 * @param baseAgeSeconds that of the start of the newest complete base, or null without one
 */
public record ArchiveLag(long lagSeconds, @Nullable Long baseAgeSeconds, boolean isFailing) {}
