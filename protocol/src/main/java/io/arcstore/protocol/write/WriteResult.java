package io.arcstore.protocol.write;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of a successful request.
 *
 * @param version that of every document that the request has stored
 * @param results one for each increment and for each get that has found a document, in the order of the operations
 */
public record WriteResult(long version, List<OperationResult> results) {
    /** Creates the result of a request that has just got its {@code version}. */
    public static WriteResult assignVersion(long version, List<OperationResult> results) {
        return new WriteResult(
                version,
                results.isEmpty()
                        ? List.of()
                        : results.stream()
                                .map(result -> result instanceof OperationResult.FoundDocument found
                                                && found.version() == OperationResult.FoundDocument.OWN_VERSION
                                        ? new OperationResult.FoundDocument(
                                                found.operationIndex(), version, found.json(), found.expiresAt())
                                        : result)
                                .toList());
    }

    /** Returns the size of the values of {@code results}. */
    public static long countBytes(List<OperationResult> results) {
        long byteCount = 0;
        for (OperationResult result : results) {
            byteCount += result.countBytes();
        }
        return byteCount;
    }

    /** Returns the sum of the increment at {@code operationIndex}, or throws IllegalArgumentException if that is no increment. */
    public BigDecimal getCounterValue(int operationIndex) {
        if (findResult(operationIndex) instanceof OperationResult.CounterValue counter) {
            return new BigDecimal(counter.number());
        }
        throw new IllegalArgumentException("operation " + operationIndex + " is not an increment");
    }

    /** Returns the document of the get at {@code operationIndex}, if it has found one. */
    public Optional<OperationResult.FoundDocument> findDocument(int operationIndex) {
        return findResult(operationIndex) instanceof OperationResult.FoundDocument found
                ? Optional.of(found)
                : Optional.empty();
    }

    private @Nullable OperationResult findResult(int operationIndex) {
        return results.stream()
                .filter(result -> result.operationIndex() == operationIndex)
                .findFirst()
                .orElse(null);
    }
}
