package io.arcstore.archive.format;

import io.arcstore.model.Extent;
import io.arcstore.protocol.ArchiveFile;
import java.util.List;

/**
 * An object that lists files: those of one base, whose extents are disjoint, or consecutive change files.
 *
 * @param remainingExtents what a pending base still lacks
 */
public record FileIndex(List<ArchiveFile> files, List<Extent> remainingExtents) {}
