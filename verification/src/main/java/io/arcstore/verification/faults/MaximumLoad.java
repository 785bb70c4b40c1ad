package io.arcstore.verification.faults;

import io.arcstore.verification.limits.MaximumCalls;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Sends maximum-size calls on a new root beside the ordinary load. The root splits meanwhile, because of its size. */
final class MaximumLoad {
    private static final int WRITER_COUNT = 2;
    private static final int READER_COUNT = 8;
    private static final Duration CALL_INTERVAL = Duration.ofMillis(100);

    private final Workload workload;
    private final Findings findings;
    private final RandomGenerator random;
    private final RootHistory root;
    private final MaximumCalls calls;
    private volatile boolean isStopped;

    MaximumLoad(Workload workload, RandomGenerator random, Findings findings) {
        this.workload = workload;
        this.findings = findings;
        this.random = new SplittableRandom(random.nextLong());
        this.root = workload.createAuditedRoot("maximum");
        this.calls = new MaximumCalls(root.getCoordinate());
        root.setCoveringQueries(calls.listCoveringQueries());
    }

    /** Requires each kind of call to succeed. The cluster has no fault. */
    void checkEachCall() {
        for (MaximumCalls.WriteKind kind : MaximumCalls.WriteKind.values()) {
            workload.getClient().writeUntilApplied(root, () -> calls.drawWrite(kind, random));
            findings.logEvent(kind + " has succeeded");
            findings.addEvidence(Promise.LIMITS, 1);
        }
        for (MaximumCalls.ReadKind kind : MaximumCalls.ReadKind.values()) {
            workload.getClient().readUntilAnswered(root, calls.drawRead(kind, random));
            findings.logEvent(kind + " has succeeded");
            findings.addEvidence(Promise.LIMITS, 1);
        }
        findings.logEvent("each maximum-size call has succeeded");
    }

    /** Sends concurrent random calls while {@code action} runs. */
    void sendCallsDuring(Runnable action) {
        List<CompletableFuture<Void>> senders = IntStream.range(0, WRITER_COUNT + READER_COUNT)
                .mapToObj(index -> {
                    RandomGenerator senderRandom = new SplittableRandom(random.nextLong());
                    return workload.startThread(() -> sendCalls(index < WRITER_COUNT, senderRandom));
                })
                .toList();
        try {
            action.run();
        } finally {
            isStopped = true;
            senders.forEach(CompletableFuture::join);
        }
    }

    void deleteDocuments() {
        workload.getClient().deleteAllDocuments(root);
    }

    private void sendCalls(boolean isWriter, RandomGenerator senderRandom) {
        while (!isStopped) {
            if (isWriter && !root.isFull()) {
                var errorCode = workload.getClient()
                        .sendWrite(root, calls.drawWrite(senderRandom))
                        .join();
                findings.incrementCount(
                        "maximum-size writes " + errorCode.map(Enum::name).orElse("applied"));
            } else {
                var page = workload.getClient()
                        .sendRead(root, calls.drawRead(senderRandom))
                        .join();
                findings.incrementCount("maximum-size reads " + (page.isPresent() ? "answered" : "refused"));
            }
            Waits.sleep(CALL_INTERVAL);
        }
    }
}
