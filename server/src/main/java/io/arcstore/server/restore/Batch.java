package io.arcstore.server.restore;

import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.write.Operation.Put;
import io.arcstore.routing.Operation;
import java.util.ArrayList;
import java.util.List;

/** The operations of one write, up to its limits. */
final class Batch {
    /** Exceeds the encoding of a statement beyond its position and document, so that a full batch fits a frame. */
    private static final int OPERATION_OVERHEAD_BYTES = 32;

    private final int maxOperationCount;
    private final int maxBytes;
    private List<Operation> operations = new ArrayList<>();
    private long byteCount;

    Batch(int maxOperationCount, int maxBytes) {
        this.maxOperationCount = maxOperationCount;
        this.maxBytes = maxBytes;
    }

    static Operation createPut(StoredDocument document) {
        return new Operation(
                PositionCodec.decodePath(document.position()),
                Put.expiringAt(document.json(), document.expiresAt()),
                List.of(),
                null);
    }

    /** Returns whether {@code operation} on {@code position} was added. The first one always is. */
    boolean tryAdd(Operation operation, Position position) {
        long newByteCount = byteCount + OPERATION_OVERHEAD_BYTES + position.bytes().length + operation.json().length;
        if (!operations.isEmpty() && (operations.size() == maxOperationCount || newByteCount > maxBytes)) {
            return false;
        }
        operations.add(operation);
        byteCount = newByteCount;
        return true;
    }

    boolean isEmpty() {
        return operations.isEmpty();
    }

    /** Returns the operations, and leaves this batch empty. */
    List<Operation> takeOperations() {
        List<Operation> taken = operations;
        operations = new ArrayList<>();
        byteCount = 0;
        return taken;
    }
}
