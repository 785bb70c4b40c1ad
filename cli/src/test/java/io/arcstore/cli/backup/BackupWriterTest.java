package io.arcstore.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.CapturedArc;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
    private static final String HUNG_NODE = "n1";
    private static final Topology TOPOLOGY = Topology.create(InitialPlacement.create(
            "test",
            ClusterSettings.DEFAULT,
            Stream.of("n1", "n2", "n3")
                    .map(id -> new Member(id, id + ":1", id, id, 1, false))
                    .toList()));

    private final AtomicInteger failedReadCount = new AtomicInteger();

    @Test
    void nodeWhoseReadHasFailedGetsNoOtherPart(@TempDir Path directory) throws IOException {
        ArcstoreClient client = (ArcstoreClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ArcstoreClient.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "fetchTopology" -> TOPOLOGY;
                    case "captureInterval" -> captureAtHungNode((Interval) arguments[0]);
                    case "callNode" -> answerRequest((String) arguments[0], arguments[1]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        BackupDirectory backup = new BackupDirectory(directory);

        Manifest manifest = new BackupWriter(client, backup, 1, _ -> {}).writeBackup();

        assertThat(backup.verifyBackup(1)).isEqualTo(manifest);
        assertThat(manifest.partCount()).isGreaterThan(1);
        assertThat(failedReadCount).hasValue(1);
    }

    private static List<CapturedArc> captureAtHungNode(Interval interval) {
        return TOPOLOGY.getArcIndex().findOverlapping(interval).stream()
                .map(arc -> new CapturedArc(arc, 1, 1, HUNG_NODE, List.of(), false))
                .toList();
    }

    private Response answerRequest(String nodeId, Object request) {
        if (nodeId.equals(HUNG_NODE) && request instanceof BackupRequest.ReadCapturedArc) {
            failedReadCount.incrementAndGet();
            return Response.ErrorResponse.of(ErrorCode.OUTCOME_UNKNOWN, "no answer from " + nodeId);
        }
        return new Response.PartitionResult(1, List.of(nodeId), List.of(new ScanResult(List.of(), false)), null);
    }
}
