package io.arcstore.server.monitoring;

import io.arcstore.server.security.ServerTls;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics that nodes and gateways have in common. It is thread-safe. */
public final class ProcessMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram durations = Histogram.builder()
            .name("arcstore_request_duration_seconds")
            .help("Time from a complete request to its response.")
            .labelNames("operation")
            .classicOnly()
            .withoutExemplars()
            .classicUpperBounds(0.0005, 0.001, 0.002, 0.005, 0.015, 0.05, 0.25, 1, 5)
            .register(registry);
    private final Counter errors = Counter.builder()
            .name("arcstore_request_errors")
            .help("Error responses, by error code on a node and by HTTP status on a gateway.")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);
    private final DistributionDataPoint readDurations = durations.labelValues("read");
    private final DistributionDataPoint writeDurations = durations.labelValues("write");
    private boolean hasJvmMetrics;

    public ProcessMetrics(@Nullable ServerTls tls) {
        if (tls != null) {
            registry.register(() -> createGauge(
                    "certificate_expiry_timestamp_seconds",
                    "When the TLS certificate or its authority ends, whichever is first.",
                    tls.getIdentity().expiry().getEpochSecond()));
        }
    }

    /** Records the duration of a read or write that arrived at {@code startNanos}. */
    public void recordDuration(boolean isWrite, long startNanos) {
        (isWrite ? writeDurations : readDurations).observe((System.nanoTime() - startNanos) / 1e9);
    }

    public void countError(String code) {
        errors.labelValues(code).inc();
    }

    /** Returns these metrics and {@code others} in the text format. It reads files, so it is not called on an event loop. */
    public synchronized byte[] renderText(List<MetricSnapshot> others) {
        if (!hasJvmMetrics) { // Registered on first use, to keep the management classes out of the startup.
            hasJvmMetrics = true;
            JvmMetrics.builder().register(registry);
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create()
                    .write(
                            output,
                            new MetricSnapshots(Stream.concat(registry.scrape().stream(), others.stream())
                                    .toList()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toByteArray();
    }

    public static MetricSnapshot createGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name("arcstore_" + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build();
    }
}
