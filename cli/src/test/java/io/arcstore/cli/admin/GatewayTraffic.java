package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.data.GatewayClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Writes and reads pages of one root through one gateway, of which none may fail. A batch patches the profile, adds the next
 * order and deletes the oldest, so the page that follows shows any lost write or revived delete. Each batch has an
 * idempotency key, and is followed by the repetition of an earlier one, which must return its version and have no effect.
 */
final class GatewayTraffic implements AutoCloseable {
    private static final int ORDER_COUNT = 10;

    /** The batches that a repetition can go back. They take seconds, which is longer than a finalization and shorter than a key lasts. */
    private static final int MAX_REPETITION_DISTANCE = 500;

    private final GatewayClient gateway;
    private final String root;
    private final CompletableFuture<Integer> pageCount;
    private final List<Long> versions = new ArrayList<>();
    private volatile boolean isStopped;

    /** Loads {@code root} and starts the traffic. */
    GatewayTraffic(String url, String token, String root) {
        this.gateway = new GatewayClient(url, token);
        this.root = root;
        gateway.fetchJson("PUT", "/v1/documents/" + root + "/profile", "{}");
        for (int orderId = 0; orderId < ORDER_COUNT; orderId++) {
            gateway.fetchJson("PUT", "/v1/documents/" + root + "/orders/" + orderId, "{\"id\":" + orderId + "}");
        }
        pageCount = CompletableFuture.supplyAsync(this::sendRequests, Thread::startVirtualThread);
    }

    /** Returns the number of pages, or throws the first failure. */
    int stopAndVerify() {
        isStopped = true;
        assertThat(pageCount.join()).isPositive();
        return pageCount.join();
    }

    @Override
    public void close() {
        isStopped = true;
        gateway.close();
    }

    private int sendRequests() {
        int oldestId = 0;
        for (; !isStopped; oldestId++) {
            versions.add(replaceOrder(oldestId));
            int repeatedId =
                    oldestId - ThreadLocalRandom.current().nextInt(Math.min(oldestId + 1, MAX_REPETITION_DISTANCE));
            assertThat(replaceOrder(repeatedId))
                    .as("the version of the repeated batch %d", repeatedId)
                    .isEqualTo(versions.get(repeatedId));
            checkPage(oldestId + ORDER_COUNT);
        }
        return oldestId;
    }

    /** Returns the version. */
    private long replaceOrder(int oldestId) {
        String batch = """
                {"operations": [
                  {"op": "put", "coordinate": "%1$s/orders/%3$d", "document": {"id": %3$d}, "if_absent": true},
                  {"op": "delete", "coordinate": "%1$s/orders/%2$d"},
                  {"op": "patch", "coordinate": "%1$s/profile", "document": {"id": %3$d}}]}
                """.formatted(root, oldestId, oldestId + ORDER_COUNT);
        return gateway.fetchJson("POST", "/v1/batch", batch, "Idempotency-Key", "order-" + oldestId)
                .required("version")
                .asLong();
    }

    private void checkPage(int newestId) {
        JsonNode page = gateway.fetchJson("POST", "/v1/read", """
                {"coordinate": "%s", "subrings": [{"path": "profile"}, {"path": "orders", "order": "desc", "limit": 20}]}
                """.formatted(root));
        assertThat(listIds(page, 0)).containsExactly(newestId);
        assertThat(listIds(page, 1))
                .isEqualTo(IntStream.range(0, ORDER_COUNT)
                        .mapToObj(age -> newestId - age)
                        .toList());
    }

    private static List<Integer> listIds(JsonNode page, int subringIndex) {
        return page.requiredAt("/subrings/" + subringIndex + "/documents")
                .valueStream()
                .map(document -> document.requiredAt("/document/id").asInt())
                .toList();
    }
}
