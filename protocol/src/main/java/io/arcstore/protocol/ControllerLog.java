package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Placement;
import io.arcstore.model.Since;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * What an owner of the leaderless controller knows of the epochs.
 *
 * @param delta includes every epoch that the owner knows to be committed
 * @param loggedEpoch the highest epoch on its disk, committed or not
 * @param witnessedEpoch the highest epoch that a client or a watermark has shown to a member
 * @param loggedPlacements the rows of its logged epochs after {@code delta}, which may be committed
 * @param isVoter whether the owner has proven its disk current
 */
@Tag(28413)
@Since(Feature.PROVISIONAL_RECOVERY)
public record ControllerLog(
        TopologyDelta delta, long loggedEpoch, long witnessedEpoch, List<Placement> loggedPlacements, boolean isVoter)
        implements Response {}
