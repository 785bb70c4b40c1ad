package io.arcstore.protocol;

import java.util.List;

/**
 * The unfinished transactions of an arc at the moment of a {@link BackupRequest.CaptureArc}.
 *
 * @param validationNumber changes with every entry that a page depends on
 * @param hasWriteIntent whether a transaction that other roots may already show has yet to change this arc
 * @param secondaryIds the intents of this arc that belong to its snapshot if another arc lists them as visible
 */
public record CapturedIntents(
        long validationNumber, boolean hasWriteIntent, List<Long> secondaryIds, List<VisibleIntent> visibleIntents) {}
