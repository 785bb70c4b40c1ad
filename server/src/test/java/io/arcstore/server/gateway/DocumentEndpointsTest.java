package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Collections;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentEndpointsTest {
    private static final String PATH = "/v1/documents/users/1/profile";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    DocumentEndpointsTest() throws IOException {}

    @Test
    void documentsKeepTheirBytesInBothDirections() throws Exception {
        HttpResponse<String> put = fixture.sendRequest("PUT", PATH, GatewayFixture.DOCUMENT);
        assertThat(put.body()).isEqualTo("{\"version\":\"42\"}");
        assertThat(put.headers().firstValue("ETag")).contains("\"42\"");
        assertThat(fixture.getLastBatch().getFirst().json()).asString(UTF_8).isEqualTo(GatewayFixture.DOCUMENT);

        fixture.sendRequest(
                "POST",
                "/v1/batch",
                "{\"operations\":[{\"op\":\"put\",\"coordinate\":\"é/b\",\"document\":" + GatewayFixture.DOCUMENT
                        + "}]}");
        assertThat(fixture.getLastBatch().getFirst().json()).asString(UTF_8).isEqualTo(GatewayFixture.DOCUMENT.strip());

        assertThat(fixture.sendRequest("GET", PATH, "").body()).isEqualTo(GatewayFixture.DOCUMENT);
        assertThat(fixture.sendRequest("POST", "/v1/read", "{\"coordinate\":\"users/1\"}")
                        .body())
                .contains("\"version\":\"41\",\"document\":" + GatewayFixture.DOCUMENT);
    }

    @ParameterizedTest
    @CsvSource({
        "a+b,a+b",
        "a%20b,a b",
        "%2525,%25",
        "%252F,%2F",
        "%c3%A9,é",
        "é,é",
        "a;b=c,a;b=c",
        "%3F%23,?#",
        "%F0%9F%9B%92,🛒"
    })
    void pathSegmentsAreDecodedExactlyOnce(String encoded, String expected) throws Exception {
        assertThat(fixture.exchangeText(GatewayFixture.formatHead("DELETE /v1/documents/users/" + encoded)))
                .startsWith("HTTP/1.1 200");
        assertThat(fixture.getLastBatch().getFirst().coordinate()).isEqualTo("users/" + expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            PUT /v1/documents/a/b | {"a": | 400 | INVALID_DOCUMENT | byte offset 5
            PUT /v1/documents/a/b | `` | 400 | INVALID_DOCUMENT | is empty
            PATCH /v1/documents/a/b | 1 2 | 400 | INVALID_DOCUMENT | second JSON value
            PUT /v1/documents/a/%FF | 1 | 400 | INVALID_COORDINATE | UTF-8
            GET /v1/documents/users/1%2Fbilling | `` | 400 | INVALID_COORDINATE | both '/' and '%2F'
            DELETE /v1/documents/users%2f1/billing | `` | 400 | INVALID_COORDINATE | both '/' and '%2F'
            GET /v1/locate/users/1%2Fbilling | `` | 400 | INVALID_COORDINATE | both '/' and '%2F'
            PUT /v1/documents/a/%4 | 1 | 400 | INVALID_COORDINATE | percent-encoding
            DELETE /v1/documents/a/b#c | `` | 400 | INVALID_REQUEST | %23
            DELETE /v1/documents/a/b?recursive=yes | `` | 400 | INVALID_REQUEST | true or false
            DELETE /v1/documents/a/b?recursiv=true | `` | 400 | INVALID_REQUEST | 'recursiv' is unknown
            DELETE /v1/documents/a/b?recursive=%z | `` | 400 | INVALID_REQUEST | percent-encoding
            DELETE /v1/documents/a/b | {"recursive":true} | 400 | INVALID_REQUEST | no request body
            POST /v1/documents/a/b | 1 | 405 | INVALID_REQUEST | Allow: GET, PUT, PATCH, DELETE
            PUT /v1/documents/a/b?ttl_seconds=0 | 1 | 400 | INVALID_REQUEST | ttl_seconds is 0
            PUT /v1/documents/a/b?ttl_seconds=1.5 | 1 | 400 | INVALID_REQUEST | ttl_seconds is '1.5'
            PATCH /v1/documents/a/b?expires_at=2030-01-01 | {} | 400 | INVALID_REQUEST | expires_at is '2030-01-01'
            PUT /v1/documents/a/b?expires_at=1970-01-01T00:00:00Z | 1 | 400 | INVALID_REQUEST | expires_at is
            PUT /v1/documents/a/b?ttl_seconds=1&expires_at=2030-01-01T00:00:00Z | 1 | 400 | INVALID_REQUEST | at most one
            POST /v1/batch | {"operations":[{"op":"delete","coordinate":"a/b","ttl_seconds":1}]} | 400 | INVALID_REQUEST | 'ttl_seconds', which only
            POST /v1/batch | {"operations":[{"op":"put","coordinate":"a/b","document":1,"ttl_seconds":"1"}]} | 400 | INVALID_REQUEST | operations/0/ttl_seconds
            GET /v2/status | `` | 404 | UNKNOWN_ROUTE | no route
            POST /v1/read | {} | 400 | INVALID_REQUEST | lacks the field 'coordinate'
            POST /v1/read | {"coordinate":"a/b","subrings":[{"limt":1}]} | 400 | INVALID_REQUEST | subrings/0/limt
            POST /v1/read | {"coordinate":"a/b","subrings":[{"limit":-1}]} | 400 | INVALID_REQUEST | from 0
            POST /v1/read | {"coordinate":"a/b","subrings":[{"order":"up"}]} | 400 | INVALID_REQUEST | 'asc' or 'desc'
            POST /v1/read | {"coordinate":"a/b","limit":1,"subrings":[{}]} | 400 | INVALID_REQUEST | inside a subring
            POST /v1/batch | [] | 400 | INVALID_REQUEST | must be an object
            POST /v1/batch | {"operations":[{"op":"put","coordinate":"a/b"}]} | 400 | INVALID_REQUEST | 'document'
            POST /v1/batch | {"operations":[{"op":"move","coordinate":"a/b"}]} | 400 | INVALID_REQUEST | unknown op
            POST /v1/batch | {"operations":[{"op":"delete","coordinate":"a/b","document":1}]} | 400 | INVALID_REQUEST | has a document
            POST /v1/batch | {"operations":[{"op":"check","coordinate":"a/b","if_version":"-1"}]} | 400 | INVALID_REQUEST | must be a version
            POST /v1/batch | {"operations":[{"op":"check","coordinate":"a/b","if_version":1,"if_absent":true}]} | 400 | INVALID_REQUEST | at most one
            """)
    void badInputIsRefusedWithItsCauseAndReachesNoNode(
            String requestLine, String body, int status, String code, String cause) throws Exception {
        assertThat(fixture.exchangeText(
                        GatewayFixture.formatHead(requestLine, "Content-Length: " + body.length()) + body))
                .startsWith("HTTP/1.1 " + status)
                .contains("{\"error\":\"" + code + "\"", cause);
        assertThat(fixture.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"If-Match,\"41\",41", "If-Match,41,41", "If-None-Match,*,0"})
    void conditionalHeadersBecomeConditions(String header, String value, long expectedVersion) throws Exception {
        fixture.sendRequest("PUT", PATH, "1", header, value);
        assertThat(fixture.getLastBatch())
                .extracting(Operation::expectedVersion)
                .containsExactly(expectedVersion);
    }

    @ParameterizedTest
    @CsvSource({
        "If-Match,\"0\",412",
        "If-Match,\"-1\",412",
        "If-Match,W/\"41\",412",
        "If-Match,x,400",
        "If-None-Match,\"41\",400"
    })
    void unsupportedConditionsNeverBecomeUnconditionalWrites(String header, String value, int status) throws Exception {
        assertThat(fixture.sendRequest("PUT", PATH, "1", header, value).statusCode())
                .isEqualTo(status);
        assertThat(fixture.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"If-None-Match,\"41\",304", "If-None-Match,\"40\",200", "If-Match,\"41\",200", "If-Match,\"40\",412"})
    void conditionalReadsCompareTheVersion(String header, String value, int status) throws Exception {
        assertThat(fixture.sendRequest("GET", PATH, "", header, value).statusCode())
                .isEqualTo(status);
        assertThat(fixture.sendRequest("GET", PATH, "").body()).isEqualTo(GatewayFixture.DOCUMENT);
    }

    @Test
    void readOfAnAbsentDocumentFailsItsVersionCondition() throws Exception {
        fixture.hasDocument = false;
        assertThat(fixture.sendRequest("GET", PATH, "", "If-Match", "\"41\"").statusCode())
                .isEqualTo(412);
        assertThat(fixture.sendRequest("GET", PATH, "").statusCode()).isEqualTo(404);
    }

    @Test
    void largestBatchIsAcceptedWithEveryCharacterOfItsCoordinatesEscaped() throws Exception {
        String operation = "{\"op\": \"put\", \"coordinate\": \"%s\", \"document\": %s}"
                .formatted(
                        "\\u0061".repeat(Limits.MAX_COORDINATE_BYTES),
                        "1".repeat(Limits.MAX_BATCH_BYTES / Limits.MAX_BATCH_OPERATIONS));
        String body = "{\"operations\": " + Collections.nCopies(Limits.MAX_BATCH_OPERATIONS, operation) + "}";

        assertThat(fixture.sendRequest("POST", "/v1/batch", body).statusCode()).isEqualTo(200);
    }

    @Test
    void documentSizeLimitIsExact() throws Exception {
        String largest = "\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 2) + "\"";
        assertThat(fixture.sendRequest("PUT", PATH, largest + " ").statusCode()).isEqualTo(413);
        assertThat(fixture.calls).isEmpty();
        assertThat(fixture.sendRequest("PUT", PATH, largest).statusCode()).isEqualTo(200);
        assertThat(fixture.getLastBatch().getFirst().json()).isEqualTo(largest.getBytes(UTF_8));
    }
}
