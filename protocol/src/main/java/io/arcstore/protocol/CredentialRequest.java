package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** A request that the process of any node answers from its credentials and its topology. */
public sealed interface CredentialRequest extends Request {
    /**
     * Asks for the {@link CredentialResponse.Permissions} of {@code token}. An invalid token gets UNAUTHENTICATED, and a
     * node whose topology is older than {@code minEpoch} answers UNAVAILABLE. The sender checks the expiry time.
     */
    @Tag(18731)
    record ResolveToken(String token, long minEpoch) implements CredentialRequest {
        /** Omits the token. */
        @Override
        public String toString() {
            return "ResolveToken[minEpoch=" + minEpoch + "]";
        }
    }

    /** Asks for the {@link CredentialResponse.Fingerprint} of a node. */
    @Tag(18732)
    record GetFingerprint() implements CredentialRequest {}
}
