package io.arcstore.archive.store;

import io.arcstore.model.ArchiveLocation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Objects under one prefix of an S3 bucket. The region, the credentials and the defaults mode are explicit, and no profile is read, so the SDK
 * never asks an instance metadata service.
 */
final class S3ObjectStore implements ObjectStore {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final int HTTP_PRECONDITION_FAILED = 412;

    private final String url;
    private final String bucket;
    private final String prefix;
    private final S3Client client;

    /** {@code environment} is that of this process; see {@link ArchiveLocation#resolveCredentials}. */
    S3ObjectStore(ArchiveLocation requestedLocation, Map<String, String> environment) {
        ArchiveLocation location = requestedLocation.resolveCredentials(environment);
        AwsCredentials credentials = convertCredentials(Objects.requireNonNull(location.credentials()));
        URI uri = URI.create(location.url());
        url = location.url();
        bucket = uri.getAuthority();
        prefix = uri.getPath().length() <= 1 ? "" : uri.getPath().substring(1) + "/";
        S3ClientBuilder builder = S3Client.builder()
                .defaultsMode(DefaultsMode.STANDARD)
                .region(Region.of(location.region()))
                .credentialsProvider(() -> credentials)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false))
                        .connectionTimeout(CONNECT_TIMEOUT)
                        .socketTimeout(READ_TIMEOUT))
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(RetryMode.STANDARD)
                        .apiCallTimeout(CALL_TIMEOUT))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_SUPPORTED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        if (location.endpoint() != null) {
            builder.endpointOverride(URI.create(location.endpoint())).forcePathStyle(true);
        }
        client = builder.build();
    }

    private static AwsCredentials convertCredentials(ArchiveLocation.Credentials credentials) {
        return credentials.sessionToken() == null
                ? AwsBasicCredentials.create(credentials.accessKeyId(), credentials.secretAccessKey())
                : AwsSessionCredentials.create(
                        credentials.accessKeyId(), credentials.secretAccessKey(), credentials.sessionToken());
    }

    @Override
    public void createObject(String name, byte[] content, int length) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content, 0, length), length, "application/octet-stream");
        callServer(
                name,
                () -> client.putObject(
                        request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"), body));
    }

    @Override
    public byte[] readObject(String name) throws IOException {
        return fetchBytes(name, null);
    }

    @Override
    public byte[] readRange(String name, int offset, int length) throws IOException {
        return fetchBytes(name, "bytes=" + offset + "-" + (offset + length - 1L));
    }

    private byte[] fetchBytes(String name, @Nullable String range) throws IOException {
        return callServer(
                name,
                () -> client.getObjectAsBytes(request ->
                                request.bucket(bucket).key(prefix + name).range(range))
                        .asByteArrayUnsafe());
    }

    @Override
    public List<String> listNames(String directory, String startAfter, int limit) throws IOException {
        return callServer(
                directory,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(prefix + directory)
                                .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
                                .maxKeys(limit))
                        .contents()
                        .stream()
                        .limit(limit)
                        .map(object -> object.key().substring(prefix.length()))
                        .toList());
    }

    @Override
    public void deleteObjects(List<String> names) throws IOException {
        if (names.isEmpty()) {
            return;
        }
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(prefix + name).build())
                .toList();
        List<S3Error> errors = callServer(
                names.getFirst(),
                () -> client.deleteObjects(request -> request.bucket(bucket)
                                .delete(delete -> delete.objects(objects).quiet(true)))
                        .errors());
        if (!errors.isEmpty()) {
            throw new IOException("cannot delete " + errors.getFirst().key() + ": "
                    + errors.getFirst().code());
        }
    }

    /** The text of a server's error can repeat the access key id, so only its code is passed on. */
    private <T> T callServer(String name, Supplier<T> call) throws IOException {
        String objectUrl = url + "/" + name;
        try {
            return call.get();
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(objectUrl);
        } catch (S3Exception e) {
            if (e.statusCode() == HTTP_PRECONDITION_FAILED) {
                throw new FileAlreadyExistsException(objectUrl);
            }
            String code =
                    e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
            throw new IOException(
                    objectUrl + ": the server answered " + e.statusCode() + (code == null ? "" : " " + code));
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(objectUrl + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
