package io.arcstore.cli.console;

import io.arcstore.model.Usage;
import io.arcstore.protocol.ControllerResponse.PlanPreview;
import io.arcstore.protocol.ControllerResponse.PlannedMove;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** The {@code --dry-run} of a change of the members. */
public final class PlanPrinter {
    private PlanPrinter() {}

    public static void printPreview(PlanPreview plan, OutputOptions output) {
        Usage moved = plan.moves().stream()
                .flatMap(move -> move.targetNodes().stream().map(target -> move.usage()))
                .reduce(Usage.ZERO, Usage::add);
        output.printResult(
                json -> json.addBoolean("is_dry_run", true)
                        .addLong("epoch", plan.epoch())
                        .addLong("moved_bytes", moved.byteCount())
                        .addLong("moved_records", moved.documentCount())
                        .addLong("stored_bytes", plan.storedBytes())
                        .addLong("split_count", plan.splitCount())
                        .addObjects(
                                "moves",
                                plan.moves(),
                                move -> json.addLong("arc", move.arcId())
                                        .addStrings("from", move.sourceNodes())
                                        .addStrings("to", move.targetNodes())
                                        .addLong("bytes", move.usage().byteCount())),
                () -> formatNodeTable(plan) + "\n" + formatSummary(plan, moved));
    }

    private static String formatSummary(PlanPreview plan, Usage moved) {
        return String.format(
                Locale.ROOT,
                "Would split %d arcs and move %d: %,d records and %,d bytes, %.1f%% of the stored bytes. Nothing was changed.",
                plan.splitCount(),
                plan.moves().size(),
                moved.documentCount(),
                moved.byteCount(),
                100.0 * moved.byteCount() / Math.max(1, plan.storedBytes()));
    }

    private static Table formatNodeTable(PlanPreview plan) {
        Map<String, Long> bytesIn = new TreeMap<>();
        Map<String, Long> bytesOut = new TreeMap<>();
        for (PlannedMove move : plan.moves()) {
            move.targetNodes()
                    .forEach(nodeId -> bytesIn.merge(nodeId, move.usage().byteCount(), Long::sum));
            move.sourceNodes()
                    .forEach(nodeId -> bytesOut.merge(nodeId, move.usage().byteCount(), Long::sum));
        }
        TreeSet<String> nodeIds = new TreeSet<>(bytesIn.keySet());
        nodeIds.addAll(bytesOut.keySet());
        Table table = new Table("NODE", "BYTES IN", "BYTES OUT");
        for (String nodeId : nodeIds) {
            table.addRow(
                    nodeId,
                    String.format(Locale.ROOT, "%,d", bytesIn.getOrDefault(nodeId, 0L)),
                    String.format(Locale.ROOT, "%,d", bytesOut.getOrDefault(nodeId, 0L)));
        }
        return table;
    }
}
