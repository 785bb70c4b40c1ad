package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Splits a giant root into ranges and stripes while it receives calls. The cluster also splits it by size. */
record SplitRequester(ArcstoreClient client, String root, BooleanSupplier isRootActive, Findings findings) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    /** Requests the splits in the background, until all are complete or the root is no longer active. */
    void startSplits(RandomGenerator random) {
        Thread.startVirtualThread(() -> requestSplits(random));
    }

    private void requestSplits(RandomGenerator random) {
        List<ControllerRequest.SplitRoot> requests = new ArrayList<>(List.of(
                new ControllerRequest.SplitRoot(
                        root, new ControllerRequest.Boundaries(List.of("orders/" + random.nextInt(2, 30)))),
                new ControllerRequest.SplitRoot(
                        root + "/orders", new ControllerRequest.Stripes(random.nextInt(2, 4)))));
        Collections.shuffle(requests, random);
        for (ControllerRequest.SplitRoot request : requests) {
            Waits.sleep(Duration.ofMillis(random.nextInt(500, 10_000)));
            while (isRootActive.getAsBoolean() && !advanceSplit(request)) {
                Waits.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Returns whether the split is complete. */
    private boolean advanceSplit(ControllerRequest.SplitRoot request) {
        boolean isComplete =
                client.callController(request, CALL_TIMEOUT) instanceof ControllerResponse.SplitProgress progress
                        && progress.isComplete();
        if (isComplete) {
            findings.incrementCount(
                    "root splits by " + request.layout().getClass().getSimpleName());
        }
        return isComplete;
    }
}
