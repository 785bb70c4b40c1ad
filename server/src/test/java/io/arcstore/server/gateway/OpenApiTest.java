package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.netty.handler.codec.http.HttpMethod;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class OpenApiTest {
    private static final String JSON_SCHEMA = "/content/application~1json/schema";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    private final JsonNode description = JsonMapper.shared()
            .readTree(fixture.sendRequest("GET", "/openapi.json", "").body());

    OpenApiTest() throws Exception {}

    @Test
    void describesExactlyTheRoutesOfTheGateway() {
        List<String> described = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("parameters")) {
                        List<String> queryNames = operation
                                .path("parameters")
                                .valueStream()
                                .map(this::resolveReference)
                                .filter(parameter ->
                                        parameter.get("in").asString().equals("query"))
                                .map(parameter -> parameter.get("name").asString())
                                .toList();
                        described.add(method.toUpperCase(Locale.ROOT) + " " + path + queryNames
                                + operation.has("security") + operation.has("requestBody"));
                    }
                }));
        assertThat(GatewayApplication.createEndpoints(new ProcessMetrics(null)))
                .map(endpoint -> endpoint.method() + " " + endpoint.path() + endpoint.queryNames() + endpoint.isPublic()
                        + (endpoint.maxBodyBytes() > 0))
                .containsExactlyInAnyOrderElementsOf(described);
    }

    @Test
    void exampleRequestsGetTheDescribedResponses() throws Exception {
        for (Endpoint<ArcstoreClient> endpoint : GatewayApplication.createEndpoints(new ProcessMetrics(null))) {
            assertThat(sendExample(endpoint).statusCode()).as(endpoint.path()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "INVALID_COORDINATE,400",
        "INVALID_DOCUMENT,400",
        "INVALID_REQUEST,400",
        "NOT_LOCAL,400",
        "UNAUTHENTICATED,401",
        "FORBIDDEN,403",
        "NOT_FOUND,404",
        "CONDITION_FAILED,412",
        "TOO_LARGE,413",
        "OVERLOADED,429",
        "DATA_DAMAGED,500",
        "DRAINING,503",
        "UNAVAILABLE,503",
        "OUTCOME_UNKNOWN,504",
        "DISK_FULL,507"
    })
    void errorsHaveTheDescribedStatusAndBody(ErrorCode code, int status) throws Exception {
        fixture.completion = CompletableFuture.failedFuture(new ArcstoreException(code, "cause"));
        for (Endpoint<ArcstoreClient> endpoint : GatewayApplication.createEndpoints(new ProcessMetrics(null))) {
            if (endpoint.method().equals(HttpMethod.PATCH) || endpoint.path().equals("/v1/batch")) {
                HttpResponse<String> response = sendExample(endpoint);
                assertThat(response.statusCode()).isEqualTo(status);
                assertThat(response.body()).isEqualTo("{\"error\":\"" + code + "\",\"message\":\"cause\"}");
            }
        }
    }

    @Test
    void schemaValidationDetectsAnUndescribedField() {
        assertThat(findViolations(
                        description.at("/paths/~1v1~1batch/post/responses/200" + JSON_SCHEMA),
                        "{\"version\":\"1\",\"results\":[],\"other\":1}"))
                .hasSize(1);
    }

    /** Sends the example of {@code endpoint}, and checks the request and the response against the description. */
    private HttpResponse<String> sendExample(Endpoint<ArcstoreClient> endpoint) throws Exception {
        String method = endpoint.method().name();
        JsonNode operation = description.get("paths").get(endpoint.path()).get(method.toLowerCase(Locale.ROOT));
        String body = "";
        for (JsonNode content : operation.at("/requestBody/content")) {
            JsonNode example = resolveReference(content.get("schema")).at("/examples/0");
            body = example.isMissingNode() ? "{}" : example.toString();
            assertThat(findViolations(content.get("schema"), body)).isEmpty();
        }
        String query = operation
                .path("parameters")
                .valueStream()
                .map(this::resolveReference)
                .filter(parameter -> parameter.get("in").asString().equals("query"))
                .filter(parameter -> parameter.has("example")
                        || parameter.at("/schema/type").asString("").equals("boolean"))
                .map(parameter -> parameter.get("name").asString() + "="
                        + parameter.path("example").asString("true"))
                .collect(Collectors.joining("&", "?", ""));
        HttpResponse<String> response = fixture.sendRequest(
                method,
                endpoint.path().replace(Endpoint.COORDINATE, "users/1").replace(Endpoint.NAME, "search") + query,
                body);

        JsonNode expected =
                resolveReference(operation.get("responses").required(Integer.toString(response.statusCode())));
        String mediaType =
                response.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
        JsonNode content = expected.get("content").required(mediaType);
        if (content.has("schema")) {
            assertThat(findViolations(content.get("schema"), response.body()))
                    .as(endpoint.path())
                    .isEmpty();
        }
        assertThat(response.headers().firstValue("ETag").isPresent())
                .isEqualTo(expected.path("headers").has("ETag"));
        return response;
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref")
                ? description.requiredAt(node.get("$ref").asString().substring(1))
                : node;
    }

    private List<?> findViolations(JsonNode schema, String json) {
        ObjectNode root = ((ObjectNode) schema.deepCopy()).set("$defs", description.at("/components/schemas"));
        return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(root.toString().replace("#/components/schemas/", "#/$defs/"))
                .validate(JsonMapper.shared().readTree(json));
    }
}
