package io.arcstore.model;

import java.util.Base64;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an archive is, with the secrets that open it. Only {@code url} may be shown, and {@link #toString} returns nothing else.
 *
 * @param url {@code file:///DIRECTORY} or {@code s3://BUCKET/PREFIX}, without a final slash
 * @param endpoint the URL of an S3 server, or null for AWS
 * @param credentials null if each process takes them from its own environment; see {@link #resolveCredentials}
 * @param key {@link #KEY_BYTES} bytes in Base64, or null for no encryption
 */
public record ArchiveLocation(
        String url,
        @Nullable String endpoint,
        String region,
        @Nullable Credentials credentials,
        @Nullable String key) {
    public static final int KEY_BYTES = 32;

    private static final int MAX_URL_LENGTH = 800;
    private static final int MAX_SECRET_LENGTH = 8192;
    private static final String SEGMENT = "/(?:[A-Za-z0-9._~!$&'()*+,;=:@-]|%(?!00)\\p{XDigit}{2})++";
    private static final Pattern URL_PATTERN =
            Pattern.compile("file://(?:" + SEGMENT + ")++|s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](?:" + SEGMENT + ")*+");
    private static final Pattern ENDPOINT_PATTERN =
            Pattern.compile("https?://(?:[A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(?::[0-9]{1,5})?(?:" + SEGMENT + ")*+/?");
    private static final Pattern KEY_PATTERN = Pattern.compile("[A-Za-z0-9+/]{43}=");
    private static final Pattern REGION_PATTERN = Pattern.compile("[A-Za-z0-9-]{1,64}");
    private static final Pattern SECRET_PATTERN = Pattern.compile("\\p{Graph}{1," + MAX_SECRET_LENGTH + "}");

    /** The credentials of an S3 server. */
    public record Credentials(
            String accessKeyId,
            String secretAccessKey,
            @Nullable String sessionToken) {
        /** Returns null unless {@code environment} has both keys. */
        public static @Nullable Credentials readFrom(Map<String, String> environment) {
            String accessKeyId = findVariable(environment, "AWS_ACCESS_KEY_ID");
            String secretAccessKey = findVariable(environment, "AWS_SECRET_ACCESS_KEY");
            return accessKeyId == null || secretAccessKey == null
                    ? null
                    : new Credentials(accessKeyId, secretAccessKey, findVariable(environment, "AWS_SESSION_TOKEN"));
        }

        @Override
        public String toString() {
            return "Credentials";
        }
    }

    /**
     * Takes the endpoint, the region and the credentials of an S3 URL from the variables of AWS in {@code environment}.
     *
     * @param keyText the content of a key file, or null
     * @throws ArcstoreException with INVALID_REQUEST, as {@link #checkFields}
     */
    public static ArchiveLocation parse(String url, @Nullable String keyText, Map<String, String> environment) {
        Map<String, String> variables = url.startsWith("s3:") ? environment : Map.of();
        String region = findVariable(variables, "AWS_REGION", "AWS_DEFAULT_REGION");
        ArchiveLocation location = new ArchiveLocation(
                url.replaceFirst("(?<=[^/:])/+$", ""),
                findEndpoint(variables),
                region == null ? "us-east-1" : region,
                Credentials.readFrom(variables),
                keyText == null ? null : keyText.strip());
        location.checkFields();
        return location;
    }

    /** Throws INVALID_REQUEST for a malformed field. The message repeats no field, since a malformed one may hold a secret. */
    public void checkFields() {
        checkField(
                url.length() <= MAX_URL_LENGTH && URL_PATTERN.matcher(url).matches(),
                "the URL must be file:///DIRECTORY or s3://BUCKET/PREFIX, percent-encoded, without a query or a user");
        checkField(
                endpoint == null
                        || (endpoint.length() <= MAX_URL_LENGTH
                                && ENDPOINT_PATTERN.matcher(endpoint).matches()),
                "AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST:PORT, without a query or a user");
        checkField(REGION_PATTERN.matcher(region).matches(), "AWS_REGION must have only letters, digits and '-'");
        if (credentials != null) {
            String token = credentials.sessionToken();
            checkField(
                    SECRET_PATTERN
                            .matcher(credentials.accessKeyId()
                                    + credentials.secretAccessKey()
                                    + (token == null ? "" : token))
                            .matches(),
                    "the AWS credentials must have at most " + MAX_SECRET_LENGTH + " printable ASCII characters");
        }
        checkField(
                key == null || KEY_PATTERN.matcher(key).matches(),
                "the key file must hold " + KEY_BYTES + " bytes in Base64; create one with: openssl rand -base64 32");
    }

    /**
     * Returns this location if it has credentials, and otherwise one with the credentials and the endpoint of {@code environment}. The
     * credentials of a process never go to an endpoint that its caller has chosen.
     *
     * @throws ArcstoreException with INVALID_REQUEST if {@code environment} has no credentials, or not the {@link #endpoint} of this location
     */
    public ArchiveLocation resolveCredentials(Map<String, String> environment) {
        if (credentials != null) {
            return this;
        }
        Credentials ownCredentials = Credentials.readFrom(environment);
        checkField(ownCredentials != null, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are not set");
        String ownEndpoint = findEndpoint(environment);
        checkField(
                endpoint == null || endpoint.equals(ownEndpoint),
                "AWS_ENDPOINT_URL of the command differs from that of the node, which uses its own credentials only with its own"
                        + " endpoint; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for the command, or unset its AWS_ENDPOINT_URL");
        ArchiveLocation resolved = new ArchiveLocation(url, ownEndpoint, region, ownCredentials, key);
        resolved.checkFields();
        return resolved;
    }

    public byte @Nullable [] findKeyBytes() {
        return key == null ? null : Base64.getDecoder().decode(key);
    }

    @Override
    public String toString() {
        return url;
    }

    private static @Nullable String findEndpoint(Map<String, String> environment) {
        return findVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    }

    private static @Nullable String findVariable(Map<String, String> environment, String... names) {
        for (String name : names) {
            String value = environment.get(name);
            if (value != null && !value.isBlank()) {
                return value.strip();
            }
        }
        return null;
    }

    private static void checkField(boolean isValid, String message) {
        if (!isValid) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, message);
        }
    }
}
