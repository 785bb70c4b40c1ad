package io.arcstore.node.repair;

import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Gives the repetitions of a request the response of its first execution, so that they save no record twice. */
final class RequestDeduplicator {
    /** A request is executed again once its response is this old. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Scheduler scheduler;
    private final Map<RepairRequest, List<Consumer<Response>>> respondersByRequest = new HashMap<>();
    private final Map<RepairRequest, Response> responsesByRequest = new HashMap<>();

    RequestDeduplicator(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void runOnce(RepairRequest request, Consumer<Response> responder, Consumer<Consumer<Response>> task) {
        Response retained = responsesByRequest.get(request);
        if (retained != null) {
            responder.accept(retained);
            return;
        }
        List<Consumer<Response>> responders = respondersByRequest.computeIfAbsent(request, _ -> new ArrayList<>());
        responders.add(responder);
        if (responders.size() == 1) {
            task.accept(response -> {
                respondersByRequest.remove(request);
                responsesByRequest.put(request, response);
                scheduler.schedule(RETENTION_NANOS, () -> responsesByRequest.remove(request));
                responders.forEach(waiting -> waiting.accept(response));
            });
        }
    }
}
