package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatusQueryBudgetTest {
    private static final Topology TOPOLOGY = Topology.create(InitialPlacement.create(
            "test",
            ClusterSettings.DEFAULT,
            Stream.of("n1", "n2", "n3")
                    .map(id -> new Member(id, id + ":1", "z1", id, 1, false))
                    .toList()));

    private final BlockingQueue<CompletableFuture<ClusterStatus>> startedQueries = new LinkedBlockingQueue<>();
    private final ArcstoreClient client = (ArcstoreClient) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, (_, method, _) -> {
                if (method.getName().equals("fetchTopologyAsync")) {
                    return CompletableFuture.completedFuture(TOPOLOGY);
                }
                CompletableFuture<ClusterStatus> status = new CompletableFuture<>();
                startedQueries.add(status);
                return status;
            });

    @Test
    void queryAboveTheLimitRunsAloneAndReleasesItsShareAfterAFailure() throws InterruptedException {
        StatusQueryBudget budget = new StatusQueryBudget(/* limitBytes= */ 1, Duration.ZERO);
        CompletableFuture<?> first = budget.queryStatus(client, health -> health);
        CompletableFuture<ClusterStatus> firstStatus = startedQueries.take();

        assertFailure(budget.queryStatus(client, health -> health), ErrorCode.OVERLOADED);
        assertThat(startedQueries).isEmpty();
        firstStatus.completeExceptionally(new ArcstoreException(ErrorCode.UNAVAILABLE, "no node"));
        assertFailure(first, ErrorCode.UNAVAILABLE);

        CompletableFuture<?> third = budget.queryStatus(client, health -> health);
        startedQueries.take().completeExceptionally(new ArcstoreException(ErrorCode.FORBIDDEN, "no permission"));
        assertFailure(third, ErrorCode.FORBIDDEN);
    }

    private static void assertFailure(CompletableFuture<?> query, ErrorCode expectedCode) {
        assertThatThrownBy(query::join)
                .cause()
                .isInstanceOfSatisfying(
                        ArcstoreException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }
}
