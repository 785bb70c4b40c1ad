package io.arcstore.protocol;

import io.arcstore.model.History;
import io.arcstore.model.format.OptionalField;

/**
 * The cluster and the history that a node is on.
 *
 * @param signature an HMAC under the root token, with which a client proves a {@link Request.ReportHistory}
 * @param provisionalEpoch 0, or the last epoch known to a node whose arcs have recovered without the controller. If a later one exists,
 *     its disk may be an old copy. It is not signed.
 */
public record SignedHistory(
        String clusterId,
        History history,
        String signature,
        @OptionalField(1) long provisionalEpoch) {
    public SignedHistory(String clusterId, History history, String signature) {
        this(clusterId, history, signature, 0);
    }

    public SignedHistory withProvisionalEpoch(long epoch) {
        return epoch == provisionalEpoch ? this : new SignedHistory(clusterId, history, signature, epoch);
    }
}
