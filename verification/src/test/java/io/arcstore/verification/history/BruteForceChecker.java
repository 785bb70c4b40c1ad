package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Tries every order of a tiny history, and every version for each unknown write, with no deduction or pruning. */
final class BruteForceChecker {
    private static final long UNOBSERVED_VERSION = -1;

    private final long maxVersion;

    BruteForceChecker(long maxVersion) {
        this.maxVersion = maxVersion;
    }

    boolean isLinearizable(List<Operation> history) {
        return canFinish(history, new ReferenceStore(), Map.of());
    }

    private boolean canFinish(List<Operation> remaining, ReferenceStore store, Map<String, Long> lastVersions) {
        List<Operation> required = remaining.stream()
                .filter(operation ->
                        !(operation instanceof Operation.Write write && write.outcome() == Outcome.UNKNOWN))
                .toList();
        long deadline =
                required.stream().mapToLong(Operation::completedAt).min().orElse(0);
        for (int index = 0; index < remaining.size() && !required.isEmpty(); index++) {
            List<Operation> rest = new ArrayList<>(remaining);
            Operation operation = rest.remove(index);
            if (operation.invokedAt() <= deadline && canFinishAfter(operation, rest, store, lastVersions)) {
                return true;
            }
        }
        return required.isEmpty();
    }

    private boolean canFinishAfter(
            Operation operation, List<Operation> rest, ReferenceStore store, Map<String, Long> lastVersions) {
        return switch (operation) {
            case Operation.FilteredRead read -> throw new IllegalArgumentException("unsupported: " + read);
            case Operation.Read read ->
                store.readSubrings(read.subrings()).equals(read.results()) && canFinish(rest, store, lastVersions);
            case Operation.Write write ->
                switch (write.outcome()) {
                    case REFUSED -> canFinish(rest, store, lastVersions);
                    case CONDITION_FAILED, NOT_FOUND ->
                        store.copyStore().applyBatch(write.mutations(), 0).contains(write.outcome())
                                && canFinish(rest, store, lastVersions);
                    case APPLIED -> canApply(write, write.version(), rest, store, lastVersions);
                    case UNKNOWN ->
                        LongStream.rangeClosed(UNOBSERVED_VERSION, maxVersion)
                                .anyMatch(version -> canApply(write, version, rest, store, lastVersions));
                };
        };
    }

    private boolean canApply(
            Operation.Write write,
            long version,
            List<Operation> rest,
            ReferenceStore store,
            Map<String, Long> lastVersions) {
        Map<String, Long> nextVersions = new HashMap<>(lastVersions);
        for (Mutation mutation : write.mutations()) {
            if (mutation.value() != null && version != UNOBSERVED_VERSION) {
                if (version <= lastVersions.getOrDefault(mutation.coordinate(), 0L)) {
                    return false;
                }
                nextVersions.put(mutation.coordinate(), version);
            }
        }
        ReferenceStore next = store.copyStore();
        return next.applyBatch(write.mutations(), version).isEmpty() && canFinish(rest, next, nextVersions);
    }
}
