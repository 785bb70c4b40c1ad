package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats writes with an idempotency key through other clients, up to seconds later. Every repetition that succeeds must return the
 * first known result, and none may fail a condition after that. The history would also show a second effect.
 */
final class KeyRepeater {
    private static final int MAX_REPETITION_COUNT = 3;

    private final RandomSource random;
    private final List<SimulatedClient> clients;
    private int activeCount;

    KeyRepeater(RandomSource random, List<SimulatedClient> clients) {
        this.random = random;
        this.clients = clients;
    }

    boolean isIdle() {
        return activeCount == 0;
    }

    /** {@code original} has completed. A refused write is not repeated, since the repetition could succeed outside the history. */
    void repeatWrite(List<Operation> operations, Reply<WriteResult> original) {
        if (original.findValue() != null || original.findErrorCode() == ErrorCode.OUTCOME_UNKNOWN) {
            scheduleRepetition(operations, original.findValue(), random.nextInt(MAX_REPETITION_COUNT) + 1);
        }
    }

    private void scheduleRepetition(List<Operation> operations, @Nullable WriteResult expected, int remainingCount) {
        SimulatedClient client = random.drawElement(clients);
        activeCount++;
        client.getProcess().getLoop().post(random.drawLogUniform(MILLISECOND, 2 * SECOND), () -> {
            Reply<WriteResult> reply = client.repeatBatch(operations);
            reply.addListener(() -> {
                activeCount--;
                if (reply.getErrorMessage().contains("already used for a different request")) {
                    throw new AssertionError("the repetition of " + operations + " was taken for another request");
                }
                if (expected != null) {
                    checkRepetition(expected, reply);
                }
                if (remainingCount > 1) {
                    scheduleRepetition(operations, expected == null ? reply.findValue() : expected, remainingCount - 1);
                }
            });
        });
    }

    private static void checkRepetition(WriteResult expected, Reply<WriteResult> reply) {
        WriteResult actual = reply.findValue();
        Codec<WriteResult> codec = Codec.of(WriteResult.class);
        boolean wasEvaluatedAgain = actual == null
                ? reply.findErrorCode() == ErrorCode.CONDITION_FAILED || reply.findErrorCode() == ErrorCode.NOT_FOUND
                : !Arrays.equals(codec.encode(actual), codec.encode(expected));
        if (wasEvaluatedAgain) {
            throw new AssertionError("a write with an idempotency key returned " + expected + ", and its repetition "
                    + (actual == null ? reply.findErrorCode() : actual));
        }
    }
}
