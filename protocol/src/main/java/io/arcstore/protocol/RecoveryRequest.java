package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;

/** The calls of a node whose arcs recover from reboots while the controller waits for one of its owners. Only nodes send them. */
public sealed interface RecoveryRequest extends Request {
    /** Asks an owner of the controller for its {@link ControllerLog}, with the topology since {@code baseEpoch}. */
    @Tag(28411)
    @Since(Feature.PROVISIONAL_RECOVERY)
    record DescribeControllerLog(long baseEpoch) implements RecoveryRequest {}

    /**
     * Asks a voter for a {@link Response.TopologyResult} since {@code epoch}. It joins only if that is its own epoch.
     *
     * @param loggedEpoch the highest {@link ControllerLog#loggedEpoch}
     * @param isProvisional whether the voter first stores that as its {@link SignedHistory#provisionalEpoch}
     */
    @Tag(28412)
    @Since(Feature.PROVISIONAL_RECOVERY)
    record JoinRecovery(long epoch, long loggedEpoch, boolean isProvisional) implements RecoveryRequest {}
}
