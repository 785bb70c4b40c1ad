/**
 * Writes an archive, on blocking threads. One {@link io.arcstore.archive.writer.ArchiveCoordinator} gives out tasks and publishes manifests, and
 * the {@link io.arcstore.archive.writer.ArchiveWorker} of each node writes files. The newest manifest is the only durable state. See
 * journal/archive.md.
 *
 * <p>Two coordinators can run at once, since one may not know that it was deposed. Each manifest extends the one before it and is created
 * only if its sequence is free, so they form one history, and the loser of a sequence continues from the winner's manifest.
 */
@NullMarked
package io.arcstore.archive.writer;

import org.jspecify.annotations.NullMarked;
