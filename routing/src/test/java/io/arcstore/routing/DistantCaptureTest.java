package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Captures two arcs whose versions advance whenever their commits are not paused. BackupCaptureTest covers the part of the node. */
class DistantCaptureTest {
    private static final long DELEGATED_VERSION = 1000;

    @Test
    void nearClientCapturesAWrittenSplitRoot() {
        assertThat(captureVersions(80)).hasSize(2).doesNotContain(DELEGATED_VERSION);
    }

    @Test
    void distantClientCapturesAWrittenSplitRoot() {
        assertThat(captureVersions(300)).containsExactly(DELEGATED_VERSION, DELEGATED_VERSION);
    }

    private static List<Long> captureVersions(int roundTripMillis) {
        RouterFixture fixture = new RouterFixture();
        List<Arc> arcs = RouterFixture.splitArc("sellers/1/orders/5", 5);
        Map<Long, Long> versions = new HashMap<>();
        Map<Long, Long> pauseEndNanos = new HashMap<>();
        fixture.requestListener = sent -> {
            if (!sent.node().equals("n1")) {
                return;
            }
            if (sent.request() instanceof BackupRequest.CaptureInterval delegated) {
                assertThat(delegated.interval()).isEqualTo(Interval.ALL);
                Response result = new Response.CaptureResult(arcs.stream()
                        .map(arc ->
                                new Response.CaptureResult.Snapshot(arc, 1, DELEGATED_VERSION, "n1", List.of(), false))
                        .toList());
                fixture.schedule(
                        TimeUnit.MILLISECONDS.toNanos(roundTripMillis), () -> fixture.sendResponse(sent, result));
                return;
            }
            BackupRequest.CaptureArc capture = (BackupRequest.CaptureArc) sent.request();
            if (fixture.getNanos() >= pauseEndNanos.getOrDefault(capture.arcId(), Long.MIN_VALUE)) {
                versions.merge(capture.arcId(), 1L, Long::sum);
            }
            assertThat(capture.commitPauseNanos()).isLessThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(256));
            pauseEndNanos.put(capture.arcId(), fixture.getNanos() + capture.commitPauseNanos());
            Response response = capture.extent().equals(RouterFixture.ARC.extent())
                    ? RouterFixture.createStaleEpoch(arcs)
                    : new Response.PartitionResult(versions.get(capture.arcId()), List.of("n1"), List.of(), "n1");
            fixture.schedule(
                    TimeUnit.MILLISECONDS.toNanos(roundTripMillis), () -> fixture.sendResponse(sent, response));
        };
        var capture = new RouterFixture.Completion<List<CapturedArc>>();
        fixture.router.captureInterval(
                Interval.ALL, true, 0, RouterFixture.TIMEOUT_NANOS, capture.results()::add, capture.failures()::add);
        fixture.advanceMillis(30_000);
        return capture.getResult().stream().map(CapturedArc::lastVersion).toList();
    }
}
