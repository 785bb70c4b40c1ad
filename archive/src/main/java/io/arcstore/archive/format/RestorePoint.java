package io.arcstore.archive.format;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ArchiveFile;
import java.util.List;

/**
 * The files of one moment. Its state is that of the base files, followed by the changes up to {@code timeMicros} in the order of the list
 * and, within a file, of its records. A subtree delete also applies to the base files of other arcs of its root.
 *
 * @param timeMicros the last commit time that it includes
 * @param baseFiles with disjoint extents. A position outside all of them has no document in the base.
 * @param changeFiles the last ones can also have later changes, which a restore must skip
 * @param lastVersion at least the version of every record
 */
public record RestorePoint(
        RootDepths rootDepths,
        List<IndexDefinition> indexes,
        long timeMicros,
        List<ArchiveFile> baseFiles,
        List<ArchiveFile> changeFiles,
        long lastVersion) {}
