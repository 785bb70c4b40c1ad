package io.arcstore.node.write;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.List;

/** An arc refuses mutations that add data while one of its reachable owners is full. */
public final class DiskAdmission {
    private DiskAdmission() {}

    public static boolean addsData(List<Mutation> mutations) {
        return insertsData(Mutation.toStatements(mutations));
    }

    public static boolean insertsData(List<Statement> statements) {
        for (int index = 0; index < statements.size(); index++) {
            Operation operation = statements.get(index).operation();
            if (operation.isWrite()
                    && !(operation instanceof Operation.Delete)
                    && !isExistenceCheckOfDelete(statements, index)) {
                return true;
            }
        }
        return false;
    }

    /** A mutation cannot require just existence, so a delete that needs it follows an empty patch, such as "0" or "{}". */
    private static boolean isExistenceCheckOfDelete(List<Statement> statements, int index) {
        return statements.get(index).operation() instanceof Operation.Patch patch
                && patch.mergePatch().length <= "{}".length()
                && index + 1 < statements.size()
                && statements.get(index + 1).operation() instanceof Operation.Delete
                && statements
                        .get(index + 1)
                        .position()
                        .equals(statements.get(index).position());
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
