package io.arcstore.protocol;

import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;

/** A request to the process of a node, which writes archives on threads of its own. A repeated one at most leaves unused objects. */
public sealed interface ArchiveRequest extends Request {
    /**
     * Tests that the node can write to an archive of this cluster, and is answered with {@link ArchiveResponse.Destination}.
     *
     * @param createsArchive whether the node creates the archive if {@code location} has none
     */
    @Tag(51041)
    @Since(Feature.ARCHIVES)
    record CheckDestination(ArchiveLocation location, boolean createsArchive) implements ArchiveRequest {}

    /** Is answered with {@link ArchiveResponse.Progress} by the leader of the controller, and with NOT_OWNER by the other nodes. */
    @Tag(51042)
    @Since(Feature.ARCHIVES)
    record GetArchiveProgress() implements ArchiveRequest {}

    /** From the node that coordinates the archive. It is answered with {@link ArchiveResponse.WrittenFiles}. */
    sealed interface Task extends ArchiveRequest {
        /** Returns the {@link io.arcstore.model.ArchiveSettings#createdEpoch} of the archive. */
        long createdEpoch();
    }

    /** Writes all changes of the root hashes from {@code firstHash} to {@code lastHash} in resolved seconds. {@code endSecond} is exclusive. */
    @Tag(51043)
    @Since(Feature.ARCHIVES)
    record WriteChangeFiles(long createdEpoch, long firstHash, long lastHash, long firstSecond, long endSecond)
            implements Task {}

    /** Writes one file with the first documents of {@code extent}, from a replica of the node that has every change before {@code firstSecond}. */
    @Tag(51044)
    @Since(Feature.ARCHIVES)
    record WriteBaseFile(long createdEpoch, long baseId, long arcId, Extent extent, long firstSecond) implements Task {}
}
