package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.data.GatewayClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Writes and reads pages of one root through one gateway, of which none may fail. A batch patches the profile, adds the next
 * order and deletes the oldest, so the page that follows shows any lost write or revived delete.
 */
final class GatewayTraffic implements AutoCloseable {
    private static final int ORDER_COUNT = 10;

    private final GatewayClient gateway;
    private final String root;
    private final CompletableFuture<Integer> pageCount;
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
            replaceOrder(oldestId, oldestId + ORDER_COUNT);
            checkPage(oldestId + ORDER_COUNT);
        }
        return oldestId;
    }

    private void replaceOrder(int oldestId, int newId) {
        gateway.fetchJson("POST", "/v1/batch", """
                {"operations": [
                  {"op": "put", "coordinate": "%1$s/orders/%3$d", "document": {"id": %3$d}, "if_absent": true},
                  {"op": "delete", "coordinate": "%1$s/orders/%2$d"},
                  {"op": "patch", "coordinate": "%1$s/profile", "document": {"id": %3$d}}]}
                """.formatted(root, oldestId, newId));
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
