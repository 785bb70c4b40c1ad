package io.arcstore.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.Response;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestMonitorTest {
    private final ProcessMetrics metrics = new ProcessMetrics(null);
    private final RequestMonitor monitor = new RequestMonitor(metrics, Runnable::run, () -> {
        throw new AssertionError("a report needs no node");
    });

    @Test
    void invalidReportChangesNothing() {
        LatencyHistogram valid = new LatencyHistogram(List.of(0L, 3L));
        for (CallReport report : List.of(
                new CallReport(valid, new LatencyHistogram(List.of(-1L)), 0),
                new CallReport(valid, new LatencyHistogram(List.of(Long.MAX_VALUE)), 0),
                new CallReport(new LatencyHistogram(Collections.nCopies(1000, 1L)), valid, 0),
                new CallReport(valid, valid, -1))) {
            assertThat(monitor.acceptReport(report)).isInstanceOf(Response.ErrorResponse.class);
        }
        CallReport report = new CallReport(valid, LatencyHistogram.EMPTY, 2);

        assertThat(monitor.acceptReport(report)).isEqualTo(new Response.Done());

        assertThat(metrics.getTraffic().collectPeriods(System.nanoTime()).stream()
                        .map(period -> period.calls())
                        .reduce(CallReport.EMPTY, CallReport::add))
                .isEqualTo(report);
    }
}
