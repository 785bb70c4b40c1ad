package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.server.gateway.json.ReadRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRequestCacheTest {
    private final ReadRequestCache cache = new ReadRequestCache();

    @Test
    void everyBodyIsParsedAsWithoutTheCache() {
        for (int limit = 0; limit < 200; limit++) {
            for (String coordinate : List.of("users/1", "users/2", "", "users/é", "users/\\\"", "users/\\u0041")) {
                byte[] body = createBody(coordinate, limit);
                assertThat(cache.parseRequest(body)).isEqualTo(ReadRequest.parse(body));
            }
        }
    }

    @Test
    void aCachedSuffixDoesNotHideAMalformedCoordinate() {
        cache.parseRequest(createBody("users/1", 1));

        for (String coordinate : List.of("users/\n", "users/\\", "users/1\",\"coordinate\":\"users/2")) {
            assertThatThrownBy(() -> cache.parseRequest(createBody(coordinate, 1)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        }
    }

    private static byte[] createBody(String coordinate, int limit) {
        return ("{\"coordinate\":\"" + coordinate + "\",\"subrings\":[{\"path\":\"a\",\"limit\":" + limit + "}]}")
                .getBytes(UTF_8);
    }
}
