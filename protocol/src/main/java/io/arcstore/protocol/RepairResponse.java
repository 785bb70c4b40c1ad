package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.SavedFile;
import io.arcstore.model.Since;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link RepairRequest} or a {@link ScrubRequest}. */
public sealed interface RepairResponse extends Response {
    /**
     * All documents of {@code intervals}, which are the intact parts of the requested ones. Without a state, they are valid at
     * {@code appliedIndex} or at the requested index, whichever is higher.
     *
     * @param state empty unless it was requested; it and the documents are then those of {@code appliedIndex}
     * @param continuation where the size limit has ended the reply, or null
     * @param outcomes null if the replica does not know the outcomes of its applied entries
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(1300)
    record IntervalContents(
            long appliedIndex,
            long appliedTerm,
            boolean isReplicaIntact,
            byte[] state,
            List<Interval> intervals,
            List<StoredDocument> documents,
            @Nullable Position continuation,
            @OptionalField(1) @Nullable AppliedOutcomes outcomes,
            @OptionalField(2) @Since(Feature.CHANGE_SETS) boolean hasDamagedRows)
            implements RepairResponse {}

    /**
     * A hash of the positions, versions and texts of the documents before {@code end}, and the last version of their arc.
     *
     * @param extent that of the replica
     */
    @Tag(1301)
    record Checksum(
            long hash,
            long lastVersion,
            long byteCount,
            Position end,
            @OptionalField(1) @Nullable Extent extent) implements RepairResponse {}

    /** A hash of the keys and values of the hidden rows before the encoded key {@code endKey}. */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(1340)
    @Since(Feature.CHANGE_SETS)
    record RowChecksum(long hash, long byteCount, byte[] endKey) implements RepairResponse {}

    /** The documents that a node keeps without a replica are those of {@code appliedIndex} and {@code lastVersion}; 0 if unknown. */
    @Tag(50854)
    record RetainedRange(long appliedIndex, long lastVersion) implements RepairResponse {}

    /** How many files of a node were damaged. */
    @Tag(1302)
    record FileVerification(int damagedFileCount) implements RepairResponse {}

    /** How many checksums differed between the owners of an arc, and for how many of those no majority agreed. */
    @Tag(1303)
    record Comparison(int mismatchCount, int unresolvedCount) implements RepairResponse {}

    /** The files in which overrides have saved documents on one node. */
    @Tag(1304)
    record SavedFileList(List<SavedFile> files) implements RepairResponse {}

    /** The outcomes in the log of one replica, and in the logs of the arcs that its unapplied splits create. */
    @Tag(1305)
    record OutcomeList(List<LoggedOutcomes> logs) implements RepairResponse {}
}
