package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster scrub}. */
@Command(
        name = "scrub",
        description = {
            "Verify every file and compare all replicas now, repair the damage, and report.",
            "It exits with 1 unless every replica was verified and is intact."
        })
public final class ScrubCommand extends AdminCommand {
    @Option(
            names = "--accept-loss",
            description =
                    "Merge the replicas of each arc that no owner has intact. Key ranges without a current copy become empty, after the nodes have saved what they can read of them.")
    private boolean acceptsLoss;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        Topology initialTopology = client.fetchTopology();
        ClusterScrub.Report report = new ClusterScrub(client).runScrub(acceptsLoss);
        SavedFileReport saved =
                acceptsLoss ? SavedFileReport.collectFiles(client, initialTopology) : new SavedFileReport(List.of());
        output.printResult(
                json -> saved.addFields(json)
                        .addBoolean("is_intact", report.isIntact())
                        .addLong("compared_arc_count", report.comparedArcCount())
                        .addLong("damaged_file_count", report.damagedFileCount())
                        .addLong("mismatch_count", report.mismatchCount())
                        .addLong("repaired_document_count", report.repairedDocumentCount())
                        .addStrings("emptied_arcs", formatIds(report.emptiedArcIds()))
                        .addStrings("unrepairable_arcs", formatIds(report.unrepairableArcIds()))
                        .addObjects(
                                "undecidable_writes",
                                List.copyOf(report.undecidableCountsByNodeId().entrySet()),
                                entry ->
                                        json.addString("node", entry.getKey()).addLong("write_count", entry.getValue()))
                        .addStrings("problems", report.problems()),
                () -> formatReport(report) + saved.formatLines());
        return report.isIntact() ? 0 : 1;
    }

    private static String formatReport(ClusterScrub.Report report) {
        List<String> lines = new ArrayList<>();
        lines.add("Arcs compared: %d. Damaged files: %d. Checksum mismatches: %d. Documents repaired: %d."
                .formatted(
                        report.comparedArcCount(),
                        report.damagedFileCount(),
                        report.mismatchCount(),
                        report.repairedDocumentCount()));
        if (!report.emptiedArcIds().isEmpty()) {
            lines.add("The lost key ranges of arcs " + report.emptiedArcIds()
                    + " are now empty. Only saved files or a backup can bring their documents back.");
        }
        if (!report.undecidableCountsByNodeId().isEmpty()) {
            lines.add("Writes that could not be decided since the node started: "
                    + report.undecidableCountsByNodeId().entrySet().stream()
                            .map(entry -> entry.getValue() + " on " + entry.getKey())
                            .collect(Collectors.joining(", "))
                    + ". They read a lost document and no log has their outcome, so they had no effect, even if they were acknowledged."
                    + " They are among the records of the saved files.");
        }
        if (!report.unrepairableArcIds().isEmpty()) {
            lines.add(
                    "Arcs " + report.unrepairableArcIds()
                            + " are damaged, and no intact copy exists, so some requests fail with DATA_DAMAGED."
                            + " 'arcstore cluster scrub --accept-loss' merges their replicas, and empties the key ranges without a current copy.");
        }
        report.problems().forEach(problem -> lines.add("Not verified: " + problem));
        if (report.isIntact()) {
            lines.add("Every replica is intact.");
        }
        return String.join("\n", lines);
    }

    private static List<String> formatIds(Set<Long> arcIds) {
        return arcIds.stream().map(String::valueOf).toList();
    }
}
