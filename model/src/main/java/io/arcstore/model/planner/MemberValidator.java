package io.arcstore.model.planner;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses member lists for which no placement exists, with an {@link ArcstoreException} that names the cause. */
public final class MemberValidator {
    private static final double MIN_WEIGHT = 0.001;
    private static final double MAX_WEIGHT = 1_000_000;

    private MemberValidator() {}

    public static void validateMembers(ClusterSettings settings, List<Member> members) {
        Set<String> ids = new HashSet<>();
        Map<String, String> idsByAddress = new HashMap<>();
        for (Member member : members) {
            validateMember(member);
            if (!ids.add(member.id())) {
                throw createError("duplicate node id " + member.id());
            }
            String otherId = idsByAddress.put(member.address(), member.id());
            if (otherId != null) {
                throw createError(
                        "duplicate address " + member.address() + " of nodes " + otherId + " and " + member.id());
            }
        }
        validateReplicationFactor(settings.replicationFactor(), members);
    }

    /** Checks that {@code factor} is supported, and that enough of {@code members} are not leaving. */
    public static void validateReplicationFactor(int factor, List<Member> members) {
        if (factor != 1 && factor != 3 && factor != 5) {
            throw createError("replication factor is " + factor + "; expected 1, 3 or 5");
        }
        long nodeCount = members.stream().filter(member -> !member.isLeaving()).count();
        if (nodeCount < factor) {
            throw createError("too few nodes: replication factor " + factor + " needs " + factor
                    + ", but the cluster has " + nodeCount);
        }
    }

    private static void validateMember(Member member) {
        if (member.id().isBlank() || member.address().isBlank()) {
            throw createError("node id '" + member.id() + "' and address '" + member.address() + "' must not be blank");
        }
        if (!(member.weight() >= MIN_WEIGHT && member.weight() <= MAX_WEIGHT)) {
            throw createError("weight of node " + member.id() + " is " + member.weight() + "; expected " + MIN_WEIGHT
                    + " to " + (long) MAX_WEIGHT);
        }
    }

    private static ArcstoreException createError(String message) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, message);
    }
}
