package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
                    "Make the key ranges of which no intact copy exists empty, so that their requests succeed again.")
    private boolean acceptsLoss;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        ClusterScrub.Report report = new ClusterScrub(client).runScrub(acceptsLoss);
        output.printResult(
                json -> json.addBoolean("is_intact", report.isIntact())
                        .addLong("compared_arc_count", report.comparedArcCount())
                        .addLong("damaged_file_count", report.damagedFileCount())
                        .addLong("mismatch_count", report.mismatchCount())
                        .addLong("repaired_document_count", report.repairedDocumentCount())
                        .addStrings("emptied_arcs", formatIds(report.emptiedArcIds()))
                        .addStrings("unrepairable_arcs", formatIds(report.unrepairableArcIds()))
                        .addStrings("problems", report.problems()),
                () -> formatReport(report));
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
                    + " are now empty. Only a backup can bring their documents back.");
        }
        if (!report.unrepairableArcIds().isEmpty()) {
            lines.add(
                    "Arcs " + report.unrepairableArcIds() + " have key ranges of which no intact copy exists, and whose"
                            + " requests fail with DATA_DAMAGED. 'arcstore cluster scrub --accept-loss' makes them empty.");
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
