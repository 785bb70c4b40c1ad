package io.arcstore.node.transaction;

import io.arcstore.node.core.Counters;
import io.arcstore.node.core.LazyTimeouts;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.topology.PositionCheck;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.write.PartAddress;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** What the transactions of one node share. */
record CommitServices(
        WriteServices writes,
        PartitionRouter router,
        PositionCheck positionCheck,
        TransactionMemory memory,
        ResultMemory resultMemory,
        StepSender steps,
        LazyTimeouts timeouts) {
    Scheduler scheduler() {
        return writes.context().scheduler();
    }

    Counters counters() {
        return writes.context().counters();
    }

    long createId() {
        return writes.context().random().nextLong();
    }

    /** Sends the small request that {@code requestFactory} creates for an arc id. It ends with a result or within a few seconds. */
    void callPart(PartAddress address, LongFunction<CommitRequest> requestFactory, Consumer<Response> callback) {
        steps.sendStep(address, 0, arc -> requestFactory.apply(arc.id()), callback);
    }
}
