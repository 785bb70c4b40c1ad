package io.arcstore.protocol;

import io.arcstore.model.History;

/**
 * The cluster and the history that a node is on.
 *
 * @param signature an HMAC under the root token, with which a client proves a {@link Request.ReportHistory}
 */
public record SignedHistory(String clusterId, History history, String signature) {}
