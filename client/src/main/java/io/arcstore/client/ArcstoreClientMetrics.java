package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.routing.AttemptCounts;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Publishes the latency, retries and hedges of a client through Micrometer, which the application must have on its class path. No
 * other class of the client needs it.
 */
public final class ArcstoreClientMetrics implements MeterBinder {
    private final NettyClient client;
    private final Tags tags;

    /** {@code client} must come from {@code ArcstoreClient.open}. */
    public ArcstoreClientMetrics(ArcstoreClient client) {
        this(client, Tags.empty());
    }

    /** Several clients in one registry need different {@code tags}. */
    public ArcstoreClientMetrics(ArcstoreClient client, Iterable<Tag> tags) {
        if (!(client instanceof NettyClient nettyClient)) {
            throw new IllegalArgumentException(
                    "client is a " + client.getClass().getName() + "; expected the result of ArcstoreClient.open");
        }
        this.client = nettyClient;
        this.tags = Tags.of(tags);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Map<CallKind, Timer> successTimers = new EnumMap<>(CallKind.class);
        for (CallKind kind : CallKind.values()) {
            successTimers.put(kind, registerTimer(registry, kind, "OK"));
        }
        client.addCallListener((kind, durationNanos, failure) -> {
            Timer timer = failure == null
                    ? Objects.requireNonNull(successTimers.get(kind))
                    : registerTimer(
                            registry,
                            kind,
                            failure instanceof ArcstoreException exception
                                    ? exception.getCode().name()
                                    : "EXCEPTION");
            timer.record(durationNanos, TimeUnit.NANOSECONDS);
        });
        registerCounter(
                registry, "retries", "Requests that followed an unsuccessful one.", AttemptCounts::getRetryCount);
        registerCounter(
                registry, "hedges", "Requests that were sent while another was late.", AttemptCounts::getHedgeCount);
        Gauge.builder("arcstore.client.active.calls", client, NettyClient::getInFlightCount)
                .description("Calls in progress.")
                .tags(tags)
                .register(registry);
    }

    private Timer registerTimer(MeterRegistry registry, CallKind kind, String outcome) {
        return Timer.builder("arcstore.client.calls")
                .description("Time from a call to its result, with all retries.")
                .tags(tags.and("operation", kind.name().toLowerCase(Locale.ROOT), "outcome", outcome))
                .serviceLevelObjectives(Duration.of(LatencyHistogram.PAGE_BUDGET_MICROS, ChronoUnit.MICROS))
                .register(registry);
    }

    private void registerCounter(
            MeterRegistry registry, String name, String description, ToLongFunction<AttemptCounts> getter) {
        FunctionCounter.builder("arcstore.client." + name, client, source -> (double) source.sumAttempts(getter))
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
