package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Sums counters of the nodes across their restarts, to show which paths a run has reached. The sums are lower bounds. */
final class CounterSampler implements AutoCloseable {
    private static final int INTERVAL_SECONDS = 2;
    private static final List<String> COUNTER_NAMES = List.of(
            "reads",
            "tentative_reads",
            "leaderless_reads",
            "partition_validations",
            "cross_arc_reads",
            "transaction_commits",
            "transaction_restarts",
            "resolved_intents",
            "chained_intents",
            "slow_rounds",
            "forwarded_steps",
            "late_leaders_replaced",
            "leaderships_gained",
            "dictionaries_added",
            "snapshots_installed",
            "migrated_bytes_reused",
            "damage_detections");

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Long> lastValues = new HashMap<>();
    private final ArcstoreClient client;
    private final Findings findings;

    CounterSampler(ArcstoreClient client, Findings findings) {
        this.client = client;
        this.findings = findings;
    }

    void startSampling() {
        var _ = executor.scheduleWithFixedDelay(this::sampleCounters, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.close();
    }

    private void sampleCounters() {
        try {
            client.getStatus()
                    .nodes()
                    .forEach(node -> node.getCounters()
                            .forEach((name, value) -> addSample(node.member().id(), name, value)));
        } catch (ArcstoreException _) {
            findings.incrementCount("failed samples of the node counters");
        }
    }

    private void addSample(String nodeId, String name, long value) {
        if (COUNTER_NAMES.contains(name)) {
            Long lastValue = lastValues.put(nodeId + " " + name, value);
            findings.addCount("node " + name, lastValue == null || value < lastValue ? value : value - lastValue);
        }
    }
}
