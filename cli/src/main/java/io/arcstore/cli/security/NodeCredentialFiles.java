package io.arcstore.cli.security;

import io.arcstore.client.options.TokenOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.security.CredentialReloader;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the credentials of a node, and keeps them equal to their files. */
public final class NodeCredentialFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeCredentialFiles.class);
    private static final int MIN_TOKEN_LENGTH = 16;

    private NodeCredentialFiles() {}

    /** The root tokens come from the first that exists of {@code --token-file}, {@code root.token} and the environment. */
    public static NodeCredentials loadAndFollow(@Nullable Path tlsDirectory, String host, TokenOptions tokenOptions)
            throws IOException {
        ServerTls tls = tlsDirectory == null ? null : ServerTls.loadForNode(tlsDirectory, host);
        Path tokenFile = tokenOptions
                .findTokenFile()
                .or(() -> Optional.ofNullable(tlsDirectory)
                        .map(directory -> directory.resolve(CertificateAuthority.TOKEN_FILE))
                        .filter(file -> !Files.notExists(file)))
                .orElse(null);
        List<String> environmentTokens =
                TokenOptions.findEnvironmentToken().stream().toList();
        List<String> tokens = tokenFile == null ? environmentTokens : TokenOptions.readRootTokens(tokenFile, List.of());
        if (!tokens.containsAll(environmentTokens)) {
            LOGGER.warn(
                    "The root token is the one in {}; {} has another, which is ignored",
                    tokenFile,
                    TokenOptions.ENVIRONMENT_VARIABLE);
        }
        NodeCredentials credentials = new NodeCredentials(validateTokens(tokens), tls);
        if (tls != null) {
            CredentialReloader.startPolling(tls::reloadFiles);
        }
        if (tokenFile != null && Files.isRegularFile(tokenFile)) {
            CredentialReloader.startPolling(() -> credentials.replaceRootTokens(
                    validateTokens(TokenOptions.readRootTokens(tokenFile, credentials.getRootTokens()))));
        }
        return credentials;
    }

    private static List<String> validateTokens(List<String> tokens) {
        if (tokens.isEmpty() || tokens.stream().anyMatch(token -> token.length() < MIN_TOKEN_LENGTH)) {
            throw new ArcstoreException(
                    ErrorCode.UNAUTHENTICATED,
                    "a node needs the root token of its cluster, of at least " + MIN_TOKEN_LENGTH
                            + " characters; pass --tls-directory or --token-file, or set "
                            + TokenOptions.ENVIRONMENT_VARIABLE);
        }
        return tokens;
    }
}
