package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static picocli.CommandLine.populateCommand;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Response;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CommandTimeoutTest {
    private static final Topology TOPOLOGY = Topology.create(InitialPlacement.create(
            "test",
            ClusterSettings.DEFAULT.withReplicationFactor(1),
            List.of(new Member("n1", "n1:1", "z1", "n1", 1, false))));

    private final List<Duration> callTimeouts = new ArrayList<>();
    private final ArcstoreClient client = (ArcstoreClient) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, this::answerCall);

    @ParameterizedTest
    @MethodSource("createCommands")
    void timeoutLimitsTheWaitForTheController(AdminCommand command) {
        assertThatThrownBy(() -> command.runCommand(client)).hasMessageContaining("the controller has no leader");

        assertThat(callTimeouts).hasSize(1);
        assertThat(callTimeouts.getFirst()).isLessThanOrEqualTo(Duration.ofSeconds(3));
    }

    static List<AdminCommand> createCommands() {
        return List.of(
                populateCommand(new WaitCommand(), "--timeout=3"),
                populateCommand(new DrainCommand(), "--timeout=3", "--all"),
                populateCommand(new ResumeCommand(), "--timeout=3"),
                populateCommand(new SplitCommand(), "--timeout=3", "sellers/7"),
                populateCommand(new MemberChangeCommand.Remove(), "--timeout=3", "n1"),
                populateCommand(new MemberChangeCommand.Remove(), "--timeout=3", "--dry-run", "n1"));
    }

    private Object answerCall(Object proxy, Method method, Object[] arguments) {
        if (method.getName().equals("fetchTopology")) {
            return TOPOLOGY;
        }
        assertThat(method.getName()).isEqualTo("callController");
        callTimeouts.add((Duration) arguments[1]);
        return Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "the controller has no leader");
    }
}
