package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveLocationTest {
    private static final String KEY = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";
    private static final Map<String, String> ENVIRONMENT = Map.of(
            "AWS_ACCESS_KEY_ID", "secret-id",
            "AWS_SECRET_ACCESS_KEY", "secret-key",
            "AWS_ENDPOINT_URL", "http://127.0.0.1:9000");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/secret",
                "file://secret",
                "file:///",
                "file:///a secret",
                "file:///secret%00",
                "s3://",
                "s3://id:secret@bucket/prefix",
                "s3://bucket/prefix?key=secret",
                "s3://bucket//secret"
            })
    void malformedUrlIsRefusedAndNotRepeated(String url) {
        assertThatThrownBy(() -> ArchiveLocation.parse(url, null, Map.of()))
                .hasMessageContaining("the URL must be")
                .hasMessageNotContaining("secret");
    }

    @Test
    void malformedKeyAndEndpointAreRefused() {
        assertThatThrownBy(() -> ArchiveLocation.parse("file:///a", "secret", Map.of()))
                .hasMessageContaining("32 bytes")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> ArchiveLocation.parse("s3://bucket", null, Map.of("AWS_ENDPOINT_URL", "localhost")))
                .hasMessageContaining("AWS_ENDPOINT_URL");
    }

    @Test
    void onlyS3TakesTheEnvironmentAndNoTextHasASecret() {
        ArchiveLocation location = ArchiveLocation.parse("s3://bucket/a/", KEY + "\n", ENVIRONMENT);

        assertThat(location.credentials()).isEqualTo(new ArchiveLocation.Credentials("secret-id", "secret-key", null));
        assertThat(location.findKeyBytes()).hasSize(ArchiveLocation.KEY_BYTES);
        assertThat(location + " " + location.credentials()).isEqualTo("s3://bucket/a Credentials");
        assertThat(ArchiveLocation.parse("file:///a%20b", null, ENVIRONMENT).credentials())
                .isNull();
    }
}
