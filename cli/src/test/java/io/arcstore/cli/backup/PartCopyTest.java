package io.arcstore.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Response;
import io.arcstore.routing.CapturedArc;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartCopyTest {
    @Test
    void removalOfTheCapturingNodeIsATransientFailure(@TempDir Path directory) {
        List<Member> members = List.of("n1", "n2", "n3").stream()
                .map(id -> new Member(id, id + ":1", id, id, 1, false))
                .toList();
        Topology topology = Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, members));
        ArcstoreClient client = (ArcstoreClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ArcstoreClient.class},
                (_, method, _) -> method.getName().equals("fetchTopology")
                        ? topology
                        : Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, "node 'n4' is not a member"));
        CapturedArc arc = new CapturedArc(
                topology.getArcIndex().findOverlapping(Interval.ALL).getFirst(), 1, 1, "n4", List.of(), false);
        assertThatThrownBy(() ->
                        new PartCopy(client, Interval.ALL, List.of(arc), _ -> {}).writeFile(directory.resolve("part")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
}
