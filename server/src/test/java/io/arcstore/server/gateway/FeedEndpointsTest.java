package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ChangeRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedEndpointsTest {
    private static final String PATH = "/v1/feeds/search/read";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    FeedEndpointsTest() throws IOException {}

    @Test
    void everyFieldIsOptional() throws Exception {
        fixture.sendRequest("POST", PATH, "");
        fixture.sendRequest("POST", PATH, "{\"shard\":1,\"cursor\":\"c\",\"limit\":5,\"wait_seconds\":0.25}");

        assertThat(fixture.calls)
                .filteredOn(call -> !call.isEmpty() && call.getFirst() instanceof ChangeRequest)
                .containsExactly(
                        List.of(new ChangeRequest.ReadFeed("search", 0, null, 1000, 0)),
                        List.of(new ChangeRequest.ReadFeed("search", 1, "c", 5, 250)));
    }

    @Test
    void changeHasOnlyTheFieldsOfItsType() throws Exception {
        fixture.documentText = "{}";

        assertThat(fixture.sendRequest("POST", PATH, "{}").body()).isEqualToIgnoringWhitespace("""
                {"changes": [
                  {"type": "put", "coordinate": "users/1/profile", "version": "41", "time": "2027-01-15T08:00:00.000010Z",
                    "document": {}, "previous_document": null},
                  {"type": "delete", "coordinate": "users/1/profile", "version": "42", "time": "2027-01-15T08:00:01.000000Z",
                    "is_previous_omitted": true},
                  {"type": "gap", "time": "2027-01-15T08:00:01.999999Z"}
                ], "cursor": "next", "shard_count": 2}
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"wait_seconds\":61}",
                "{\"wait_seconds\":-1}",
                "{\"wait_seconds\":1e999}",
                "{\"limit\":10001}",
                "{\"shard\":-1}",
                "{\"wait\":1}",
                "[]"
            })
    void invalidBodyIsRefused(String body) throws Exception {
        assertThat(fixture.sendRequest("POST", PATH, body).statusCode()).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/feeds//read,400",
        "/v1/feeds/a%2Fb/read,400",
        "/v1/feeds/a/b/read,404",
        "/v1/feeds/read,404",
        "/v1/feeds,404"
    })
    void nameIsOneValidSegment(String path, int status) throws Exception {
        assertThat(fixture.sendRequest("POST", path, "{}").statusCode()).isEqualTo(status);
    }
}
