package io.arcstore.verification.simulation.cluster;

import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import java.util.List;

/** Adds to the calls of a {@link SimulatedClient} what the history does not record, and sees their results. */
public interface CallInterceptor {
    CallInterceptor NONE = new CallInterceptor() {};

    default Operation extendOperation(Operation operation) {
        return operation;
    }

    default void onCommitted(List<Operation> operations, WriteResult result) {}

    default void onPage(Page page) {}
}
