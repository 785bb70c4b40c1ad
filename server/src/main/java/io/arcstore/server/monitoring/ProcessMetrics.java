package io.arcstore.server.monitoring;

import io.arcstore.server.http.EvictingBudget;
import io.arcstore.server.security.ServerTls;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics that nodes and gateways have in common. It is thread-safe. */
public final class ProcessMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final TrafficRecorder traffic = new TrafficRecorder(System.nanoTime());
    private final Map<String, LongAdder> errorCounts = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> httpErrorCounts = new ConcurrentHashMap<>();
    private final Map<Metric, LongSupplier> gauges = new ConcurrentHashMap<>();
    private @Nullable PrometheusRegistry jvmMetrics;

    public ProcessMetrics(@Nullable ServerTls tls) {
        if (tls != null) {
            registerGauge(
                    Metric.CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS,
                    () -> tls.getIdentity().expiry().getEpochSecond());
        }
    }

    /** Reports {@code connections}, whose unit is one connection. */
    public void registerConnections(EvictingBudget connections) {
        registerGauge(Metric.CONNECTIONS, connections::getTotalUsage);
        registerGauge(Metric.BUSY_CONNECTIONS, connections::getPinnedUsage);
        registerGauge(Metric.CONNECTION_LIMIT, connections::getLimit);
    }

    /** Any thread may call {@code value}. */
    public void registerGauge(Metric metric, LongSupplier value) {
        gauges.put(metric, value);
    }

    /** Records the duration of a read or write that arrived at {@code startNanos}. */
    public void recordDuration(boolean isWrite, long startNanos) {
        long nowNanos = System.nanoTime();
        traffic.recordDuration(isWrite, nowNanos - startNanos, nowNanos);
    }

    public void countError(String code) {
        errorCounts.computeIfAbsent(code, _ -> new LongAdder()).increment();
    }

    public void countHttpError(int status) {
        httpErrorCounts.computeIfAbsent(status, _ -> new LongAdder()).increment();
    }

    /** Adds these metrics to {@code samples}, and returns all in the text format. It reads files, so no event loop calls it. */
    public synchronized byte[] renderText(MetricSamples samples) {
        if (jvmMetrics == null) { // Registered on first use, to keep the management classes out of the startup.
            jvmMetrics = new PrometheusRegistry();
            JvmMetrics.builder().register(jvmMetrics);
        }
        traffic.addRequestTotals(samples);
        errorCounts.forEach((code, count) -> samples.addValue(Metric.REQUEST_ERRORS, count.sum(), code));
        httpErrorCounts.forEach(
                (status, count) -> samples.addValue(Metric.HTTP_ERRORS, count.sum(), status.toString()));
        gauges.forEach((metric, value) -> samples.addValue(metric, value.getAsLong()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create()
                    .write(
                            output,
                            new MetricSnapshots(Stream.concat(jvmMetrics.scrape().stream(), samples.createSnapshots())
                                    .toList()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toByteArray();
    }

    TrafficRecorder getTraffic() {
        return traffic;
    }
}
