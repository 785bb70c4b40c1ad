package io.arcstore.node.transaction;

import io.arcstore.node.write.Arrival;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.PartAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One arrival of a step at a leader.
 *
 * @param address null for a step that the leader starts itself
 */
record StepCall(
        LeaderTransactions transactions,
        @Nullable PartAddress address,
        Arrival arrival,
        Consumer<Response> responder) {}
