package io.arcstore.protocol;

import io.arcstore.model.AccessToken;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import org.jspecify.annotations.Nullable;

/** An answer to a {@link CredentialRequest}. */
public sealed interface CredentialResponse extends Response {
    /** The token is in force. */
    @Tag(18733)
    record Permissions(AccessToken token) implements CredentialResponse {}

    /** Identifies the root tokens, the trusted authorities and the issuer of the certificate that a node has loaded. {@code serialNumber}, of that certificate, is null without TLS and before release 0.3.1. */
    @Tag(18734)
    record Fingerprint(
            String value, @OptionalField(1) @Nullable String serialNumber) implements CredentialResponse {}
}
