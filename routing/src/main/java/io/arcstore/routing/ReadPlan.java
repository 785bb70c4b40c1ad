package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The scans of a valid read, of which there are at most two per subring, and the way back from their results.
 *
 * @param coordinatorPosition that of the only subring, or else of the read's coordinate. Its owners are owners of what is read.
 */
record ReadPlan(Position root, Position coordinatorPosition, List<SubringPlan> subrings, List<Scan> scans) {
    /** Takes one result for each scan, and the nodes that took part. */
    interface ResultConsumer {
        void accept(long topologyEpoch, List<String> nodes, List<ScanResult> results);
    }

    static ReadPlan compile(Coordinate coordinate, List<Subring> subrings, RootDepths rootDepths) {
        WritePlan.requireAtMost(subrings.size(), Limits.MAX_SUBRINGS, "the read", "subrings");
        List<SubringPlan> plans = new ArrayList<>(subrings.size());
        List<Scan> scans = new ArrayList<>();
        validateSelections(subrings);
        for (Subring subring : subrings.isEmpty() ? List.of(Subring.ofSubtree("")) : subrings) {
            if (rootDepths.isAboveRoot(coordinate)
                    && (!subring.path().isEmpty() || SubringPlan.selectsDescendants(subring))) {
                throw new ArcstoreException(
                        ErrorCode.NOT_LOCAL,
                        "'" + coordinate + "' is above the root depth " + rootDepths.getDepth(coordinate)
                                + ", so its descendants are spread over the cluster; use export");
            }
            SubringPlan plan = new SubringPlan(coordinate, subring, rootDepths);
            plan.addScans(scans);
            plans.add(plan);
        }
        return new ReadPlan(
                PositionCodec.encode(rootDepths.getRoot(coordinate), rootDepths),
                plans.size() == 1 ? plans.get(0).getPosition() : PositionCodec.encode(coordinate, rootDepths),
                plans,
                scans);
    }

    private static void validateSelections(List<Subring> subrings) {
        long byteCount = 0;
        for (int index = 0; index < subrings.size(); index++) {
            Selection selection = subrings.get(index).selection();
            if (selection.equals(Selection.ALL)) {
                continue;
            }
            if (selection.pattern() != null) {
                throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "a subring takes no pattern; use a scan");
            }
            byteCount += selection.countBytes();
            selection.validate(byteCount);
        }
    }

    List<SubringResult> createResults(List<ScanResult> scanResults) {
        Iterator<ScanResult> iterator = scanResults.iterator();
        List<SubringResult> results = new ArrayList<>(subrings.size());
        for (SubringPlan subring : subrings) {
            results.add(subring.createResult(iterator));
        }
        return results;
    }
}
