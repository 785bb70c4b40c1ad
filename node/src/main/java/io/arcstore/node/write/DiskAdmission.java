package io.arcstore.node.write;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Mutation;
import java.util.List;

/** An arc refuses mutations that add data while one of its reachable owners is full. */
public final class DiskAdmission {
    private DiskAdmission() {}

    public static boolean addsData(List<Mutation> mutations) {
        for (int index = 0; index < mutations.size(); index++) {
            if (mutations.get(index).json().length > 0 && !isExistenceCheckOfDelete(mutations, index)) {
                return true;
            }
        }
        return false;
    }

    /** No condition requires just existence, so a delete that needs it follows an empty patch, such as "0" or "{}". */
    private static boolean isExistenceCheckOfDelete(List<Mutation> mutations, int index) {
        Mutation patch = mutations.get(index);
        return patch.kind() == Mutation.Kind.PATCH
                && patch.json().length <= "{}".length()
                && index + 1 < mutations.size()
                && List.of(Mutation.Kind.DELETE, Mutation.Kind.DELETE_SUBTREE)
                        .contains(mutations.get(index + 1).kind())
                && mutations.get(index + 1).position().equals(patch.position());
    }

    /** Only an owner of {@code arc} knows the disks of the other owners. */
    public static boolean isAnyDiskFull(NodeContext context, Arc arc) {
        for (String ownerId : arc.owners()) {
            if (context.peers().isDiskFull(ownerId)) {
                return true;
            }
        }
        return context.peers().getOwnHealth().isDiskFull();
    }

    public static Outcome.Refused createRefusal(long arcId) {
        return new Outcome.Refused(ErrorCode.DISK_FULL, "an owner of arc " + arcId + " is out of disk space", false);
    }
}
