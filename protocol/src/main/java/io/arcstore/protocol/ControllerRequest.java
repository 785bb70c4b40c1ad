package io.arcstore.protocol;

import io.arcstore.model.Arc;

/** A request to the leader of the arc {@link Arc#CONTROLLER_ID}. Other nodes answer NOT_OWNER, with a hint if they can. */
public sealed interface ControllerRequest extends Request {
    /** Asks for a {@link Response.TopologyResult} that includes every epoch committed before this request. */
    record ConfirmTopology(long baseEpoch) implements ControllerRequest {}
}
