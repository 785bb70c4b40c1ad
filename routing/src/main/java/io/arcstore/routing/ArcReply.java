package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.Response;
import java.util.List;

/**
 * The end of a call to an arc.
 *
 * @param arc the descriptor that the answered request was built from
 * @param response a result, or a refusal that no retry can change. After the timeout it is UNAVAILABLE, or
 *     OUTCOME_UNKNOWN if a request for the leader may have had an effect.
 * @param contactedNodes every node that may have received an attempt
 */
public record ArcReply(Arc arc, Response response, List<String> contactedNodes) {}
