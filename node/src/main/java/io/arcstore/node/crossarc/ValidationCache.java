package io.arcstore.node.crossarc;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The versions with which this node, as a leader, has answered recent validations of clients. A validation ends its commit pause, so
 * its hedge would otherwise find a later version, and the late hedge of a scan would start a pause that no reader ends.
 *
 * <p>Safety: a validation must return a version that includes every write committed before its attempt had received all scans. A
 * commit pause id belongs to one attempt, and no copy of the validation is sent before that moment. The first copy included all that
 * this leader had committed. That is every committed write if a quorum had no higher term after that moment, which the barrier of a later
 * copy confirms if it passes in the same term. Without an entry, a copy gets the current version, which is always safe.
 */
final class ValidationCache {
    /** Beyond this, the oldest attempt is dropped. */
    private static final int MAX_ATTEMPTS = 2048;

    /** The key is the commit pause id. One attempt has a validation for each of its partitions on this node. */
    private final SequencedMap<Long, Map<Long, Validation>> attempts = new LinkedHashMap<>();

    private record Validation(long leaderTerm, long version) {
        boolean isFromTerm(long term) {
            return leaderTerm == term;
        }
    }

    /** Records the arrival of a validation, which shows that its attempt needs no more scans. */
    void recordArrival(long commitPauseId) {
        getValidations(commitPauseId);
    }

    boolean hasArrival(long commitPauseId) {
        return attempts.containsKey(commitPauseId);
    }

    /** Returns the version for a validation whose barrier has passed in {@code leaderTerm}: that of its first copy in this term. */
    long resolveVersion(long arcId, long commitPauseId, long leaderTerm, long currentVersion) {
        Map<Long, Validation> validations = getValidations(commitPauseId);
        Validation first = validations.get(arcId);
        if (first != null && first.isFromTerm(leaderTerm)) {
            return first.version();
        }
        validations.put(arcId, new Validation(leaderTerm, currentVersion));
        return currentVersion;
    }

    private Map<Long, Validation> getValidations(long commitPauseId) {
        Map<Long, Validation> validations = attempts.computeIfAbsent(commitPauseId, _ -> new HashMap<>(2));
        if (attempts.size() > MAX_ATTEMPTS) {
            attempts.pollFirstEntry();
        }
        return validations;
    }
}
