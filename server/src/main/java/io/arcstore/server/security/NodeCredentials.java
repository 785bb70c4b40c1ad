package io.arcstore.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ClientOptions;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CredentialRequest;
import io.arcstore.protocol.CredentialResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.wire.Codec;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** What a node presents to its peers, and expects of them. It is thread-safe, and can change while the node runs. */
public final class NodeCredentials {
    /** The last one that this thread has used. Every write is signed, and creating one costs more than a signature. */
    private static final ThreadLocal<@Nullable Signer> SIGNER = new ThreadLocal<>();

    private final @Nullable ServerTls tls;
    private final AtomicLong tokenRevocationCount = new AtomicLong();
    private volatile List<String> rootTokens;
    private volatile @Nullable CachedSignature cachedSignature;

    private record Signer(String rootToken, Mac mac) {
        static Signer create(String rootToken) {
            try {
                Mac mac = Mac.getInstance("HmacSHA256");
                mac.init(new SecretKeySpec(rootToken.getBytes(UTF_8), mac.getAlgorithm()));
                return new Signer(rootToken, mac);
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("every JDK has HmacSHA256", exception);
            }
        }
    }

    private record CachedSignature(Topology topology, String rootToken, SignedHistory history) {}

    /**
     * Creates the credentials that a node starts with.
     *
     * @param rootTokens the node presents the first, and accepts each
     * @param tls null only if the whole cluster is on loopback
     */
    public NodeCredentials(List<String> rootTokens, @Nullable ServerTls tls) {
        this.rootTokens = List.copyOf(rootTokens);
        this.tls = tls;
    }

    /** Identifies a stage of a rotation. It is equal on all nodes that have loaded that stage. */
    public static String computeFingerprint(
            List<String> rootTokens, List<X509Certificate> authorities, @Nullable X500Principal issuer) {
        List<String> signatures = authorities.stream()
                .map(authority -> HexFormat.of().formatHex(authority.getSignature()))
                .toList();
        return TokenText.computeSha256(rootTokens + " " + signatures + " " + issuer);
    }

    public List<String> getRootTokens() {
        return rootTokens;
    }

    public String getPresentedToken() {
        return rootTokens.getFirst();
    }

    public @Nullable ServerTls findTls() {
        return tls;
    }

    public synchronized void replaceRootTokens(List<String> newTokens) {
        boolean isRevocation = !newTokens.containsAll(rootTokens);
        rootTokens = List.copyOf(newTokens);
        if (isRevocation) {
            tokenRevocationCount.incrementAndGet();
        }
    }

    /** Returns a number that increases after a root token or an authority has ceased to be accepted. */
    public long getRevocationCount() {
        return tokenRevocationCount.get() + (tls == null ? 0 : tls.getRevocationCount());
    }

    public ClientOptions toClientOptions(List<String> seeds) {
        return ClientOptions.of(seeds, getPresentedToken()).withCaFile(tls == null ? null : tls.getCaFile());
    }

    /** Answers an authorized request. {@code topology} is null before the node belongs to a cluster. */
    public Response answerRequest(CredentialRequest request, @Nullable Topology topology) {
        try {
            return switch (request) {
                case CredentialRequest.ResolveToken resolve ->
                    topology == null || topology.getEpoch() < resolve.minEpoch()
                            ? Response.ErrorResponse.of(
                                    ErrorCode.UNAVAILABLE, "the node has not seen epoch " + resolve.minEpoch())
                            : new CredentialResponse.Permissions(resolveToken(resolve.token(), topology));
                case CredentialRequest.GetFingerprint _ ->
                    new CredentialResponse.Fingerprint(
                            getFingerprint(),
                            tls == null
                                    ? null
                                    : tls.getIdentity()
                                            .certificate()
                                            .getSerialNumber()
                                            .toString());
            };
        } catch (ArcstoreException errorResponse) {
            return Response.ErrorResponse.of(errorResponse.getCode(), String.valueOf(errorResponse.getMessage()));
        }
    }

    /** Throws UNAUTHENTICATED unless the peer on {@code channel} has the root token and, with TLS, a node certificate. */
    public void authenticatePeer(String token, Channel channel) {
        if (!isRootToken(token)) {
            throw new ArcstoreException(ErrorCode.UNAUTHENTICATED, "the token is not the root token of this cluster");
        }
        if (tls != null) {
            try {
                channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates();
            } catch (SSLException _) {
                throw new ArcstoreException(ErrorCode.UNAUTHENTICATED, "a peer must present a node certificate");
            }
        }
    }

    /** Returns a proof that a holder of the root token of {@code clusterId} is at {@code address}. It does not reveal the token. */
    public String signAddress(String clusterId, String address) {
        return computeSignature(getPresentedToken(), encodeAddress(clusterId, address));
    }

    public boolean isSignedAddress(String clusterId, String address, String signature) {
        return isSigned(encodeAddress(clusterId, address), signature);
    }

    /** Returns the history of {@code topology}, with the proof that a node has been on it. */
    public SignedHistory signHistory(Topology topology) {
        CachedSignature cached = cachedSignature;
        String rootToken = getPresentedToken();
        if (cached == null
                || !cached.topology().equals(topology)
                || !cached.rootToken().equals(rootToken)) {
            History history = topology.getHistory().withoutLostNodeIds();
            String signature = computeSignature(rootToken, encodeHistory(topology.getClusterId(), history));
            cached = new CachedSignature(
                    topology, rootToken, new SignedHistory(topology.getClusterId(), history, signature));
            cachedSignature = cached;
        }
        return cached.history();
    }

    boolean isSignedReport(Request.ReportHistory report) {
        return report.signature() != null
                && isSigned(encodeHistory(report.clusterId(), report.history()), report.signature());
    }

    SignedPosition signPosition(String clusterId, SignedPosition position) {
        return position.withSignature(computeSignature(getPresentedToken(), encodePosition(clusterId, position)));
    }

    boolean isSignedPosition(String clusterId, SignedPosition position) {
        return isSigned(encodePosition(clusterId, position), position.signature());
    }

    /** Returns the name of the token {@code text}, even if it is revoked or has expired, or null if it is unknown. */
    public @Nullable String findTokenName(@Nullable String text, @Nullable Topology topology) {
        if (text != null && isRootToken(text)) {
            return AccessToken.ROOT.name();
        }
        if (text == null || topology == null || !TokenText.isIssuedToken(text)) {
            return null;
        }
        String digest = TokenText.computeDigest(text);
        return topology.getCluster().tokens().stream()
                .filter(token -> token.digest().equals(digest))
                .map(AccessToken::name)
                .findFirst()
                .orElse(null);
    }

    /** Like {@link TokenText#resolveToken}, for the root tokens too. */
    AccessToken resolveToken(String text, @Nullable Topology topology) {
        return isRootToken(text) ? AccessToken.ROOT : TokenText.resolveToken(text, topology);
    }

    private static byte[] encodeAddress(String clusterId, String address) {
        return (clusterId + "\n" + address).getBytes(UTF_8);
    }

    private static byte[] encodeHistory(String clusterId, History history) {
        return Codec.of(SignedHistory.class).encode(new SignedHistory(clusterId, history, ""));
    }

    /** The first byte differs from that of every other signed message, which starts with a cluster id or its length. */
    private static byte[] encodePosition(String clusterId, SignedPosition position) {
        byte[] body = Codec.of(SignedPosition.class).encode(position.withSignature(clusterId));
        return ByteBuffer.allocate(1 + body.length).put((byte) 0).put(body).array();
    }

    private boolean isSigned(byte[] message, String signature) {
        return rootTokens.stream()
                .anyMatch(rootToken -> TokenText.isEqual(signature, computeSignature(rootToken, message)));
    }

    private static String computeSignature(String rootToken, byte[] message) {
        Signer signer = SIGNER.get();
        if (signer == null || !signer.rootToken().equals(rootToken)) {
            signer = Signer.create(rootToken);
            SIGNER.set(signer);
        }
        return HexFormat.of().formatHex(signer.mac().doFinal(message));
    }

    public boolean isRootToken(String text) {
        return rootTokens.stream().anyMatch(rootToken -> TokenText.isEqual(text, rootToken));
    }

    private String getFingerprint() {
        TlsIdentity identity = tls == null ? null : tls.getIdentity();
        return identity == null
                ? computeFingerprint(rootTokens, List.of(), null)
                : computeFingerprint(
                        rootTokens,
                        identity.authorities(),
                        identity.certificate().getIssuerX500Principal());
    }
}
