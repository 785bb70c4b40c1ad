package io.arcstore.node.transaction;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.PreparedPart;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a request that lie in one root and one arc, in their order. A subtree delete belongs to each arc that it overlaps.
 *
 * @param primary as in {@link PreparedPart}
 * @param operationIndexes the index of each statement in the request
 */
record PartPlan(
        Arc arc, PartAddress address, Position primary, List<Statement> statements, List<Integer> operationIndexes) {
    private record PartId(Position root, long arcId) {}

    /** Returns the part of the decider of {@code write}, which can be empty. */
    static PartPlan planDecider(Request.Write write, List<Statement> statements, Arc arc, RootDepths rootDepths) {
        Position decider = write.getDeciderPosition();
        PartPlan part = createEmpty(arc, PartAddress.ofPosition(decider), decider);
        for (int index = 0; index < statements.size(); index++) {
            Statement statement = statements.get(index);
            boolean isInArc = statement.deletesSubtree()
                    ? arc.extent().overlaps(statement.getInterval())
                    : arc.extent().contains(statement.position());
            if (isInArc && isInRoot(statement, write.root(), rootDepths)) {
                part.addStatement(index, statement);
            }
        }
        return part;
    }

    /**
     * Returns the parts other than {@code decider}, or null while an arc is unknown. The part of the first statement is the first, and each
     * primary precedes its secondaries.
     */
    static @Nullable List<PartPlan> planOthers(
            Request.Write write,
            List<Statement> statements,
            PartPlan decider,
            RootDepths rootDepths,
            PartitionRouter router) {
        PartId deciderId = new PartId(write.root(), decider.arc().id());
        Map<Position, Position> primariesByRoot = new HashMap<>();
        primariesByRoot.put(write.root(), decider.primary());
        Map<PartId, PartPlan> parts = new LinkedHashMap<>();
        for (int index = 0; index < statements.size(); index++) {
            Statement statement = statements.get(index);
            if (!statement.deletesSubtree() && Collections.binarySearch(decider.operationIndexes(), index) >= 0) {
                continue;
            }
            Position root = findRoot(statement, rootDepths);
            List<Arc> arcs = findArcs(statement, root, router);
            if (arcs == null) {
                return null;
            }
            Position primary = primariesByRoot.computeIfAbsent(root, _ -> statement.position());
            for (Arc arc : arcs) {
                PartId id = new PartId(root, arc.id());
                if (!id.equals(deciderId)) {
                    parts.computeIfAbsent(id, _ -> createEmpty(arc, createAddress(statement, arc.extent()), primary))
                            .addStatement(index, statement);
                } else if (!arc.extent().equals(decider.arc().extent())) {
                    return null;
                }
            }
        }
        return List.copyOf(parts.values());
    }

    /** Returns whether it reads and writes the idempotency key of the request. */
    boolean hasFirstStatement() {
        return !operationIndexes.isEmpty()
                && operationIndexes.getFirst() == 0
                && arc.extent().contains(statements.getFirst().position());
    }

    /** Returns whether it has the idempotency key and all operations up to its statement {@code index}, so that no vote could override a failure there. */
    boolean hasAllOperationsThrough(int index) {
        return hasFirstStatement()
                && operationIndexes.get(index) == index
                && statements.subList(0, index).stream()
                        .allMatch(statement -> arc.extent().contains(statement.position()));
    }

    /** Gives {@code results} of this part the indexes of the request. */
    List<OperationResult> translateResults(List<OperationResult> results) {
        return results.stream()
                .map(result -> result.withOperationIndex(operationIndexes.get(result.operationIndex())))
                .toList();
    }

    private static PartPlan createEmpty(Arc arc, PartAddress address, Position primary) {
        return new PartPlan(arc, address, primary, new ArrayList<>(), new ArrayList<>());
    }

    private void addStatement(int operationIndex, Statement statement) {
        statements.add(statement);
        operationIndexes.add(operationIndex);
    }

    /** The arc that contains the position of {@code statement} comes first. */
    private static @Nullable List<Arc> findArcs(Statement statement, Position root, PartitionRouter router) {
        Arc containing = router.findArc(statement.position());
        if (containing == null
                || !statement.deletesSubtree()
                || containing.extent().encloses(statement.getInterval())) {
            return containing == null ? null : List.of(containing);
        }
        List<Arc> arcs = router.findPartitions(root);
        return arcs == null
                ? null
                : arcs.stream()
                        .filter(arc -> arc.extent().overlaps(statement.getInterval()))
                        .sorted(Comparator.comparing(arc -> !arc.extent().contains(statement.position())))
                        .toList();
    }

    private static PartAddress createAddress(Statement statement, Extent extent) {
        return extent.contains(statement.position())
                ? PartAddress.ofPosition(statement.position())
                : PartAddress.ofBoundary(statement.getInterval(), extent);
    }

    private static boolean isInRoot(Statement statement, Position root, RootDepths rootDepths) {
        return statement.position().getRootHash() == root.getRootHash()
                && findRoot(statement, rootDepths).equals(root);
    }

    private static Position findRoot(Statement statement, RootDepths rootDepths) {
        return PositionCodec.truncate(
                statement.position(), rootDepths.getDepth(PositionCodec.decode(statement.position())));
    }
}
