package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.Selection;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import io.arcstore.server.gateway.json.ReadRequest;
import io.arcstore.server.gateway.json.ResultFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the body of {@code POST /v1/read}, or one line per document. */
@Command(
        name = "read",
        description = "Read one snapshot of a subtree, or of several subrings.",
        footer = "%nExample: arcstore read users/8812 profile orders,limit=10,order=desc billing")
public final class ReadCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "COORDINATE", description = "For example users/8812.")
    private String coordinate = "";

    @Parameters(
            index = "1..*",
            paramLabel = "SUBRING",
            description =
                    "PATH[,NAME=VALUE]..., where NAME is depth (default 1), limit (default 100), order (asc or desc), after, before or cursor. Default: the whole subtree, paged.")
    private List<String> subringArguments = new ArrayList<>();

    private final List<Subring> subrings = new ArrayList<>();

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Without SUBRING: the number of descendants per page. Default: ${DEFAULT-VALUE}.")
    private int limit = ReadRequest.DEFAULT_SUBTREE_LIMIT;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Without SUBRING: continue an earlier read.")
    private @Nullable String cursor;

    @Option(
            names = "--all",
            description = "Without SUBRING: print every page, each from its own snapshot; with --json, one per line.")
    private boolean readsAllPages;

    @Mixin
    private final SelectionOptions selectionOptions = new SelectionOptions();

    @Option(names = "--count", description = "Print the number of selected documents instead, whatever the limit.")
    private boolean countsDocuments;

    @Override
    void validateArguments() {
        // As a picocli converter, a failure would be reported as an unmatched argument, without its cause.
        for (String argument : subringArguments) {
            try {
                subrings.add(SubringParser.parseSubring(argument));
            } catch (IllegalArgumentException invalid) {
                requireUsage(false, "SUBRING '" + argument + "': " + invalid.getMessage());
            }
        }
        requireUsage(
                subrings.isEmpty() || (cursor == null && limit == ReadRequest.DEFAULT_SUBTREE_LIMIT),
                "with SUBRING, write PATH,limit=N,cursor=CURSOR instead of --limit and --cursor");
        requireUsage(
                !readsAllPages || (subrings.isEmpty() && limit > 0),
                "--all takes neither SUBRING nor a --limit below 1");
        requireUsage(!countsDocuments || !readsAllPages, "--count already covers all pages; remove --all");
    }

    @Override
    int runCommand(ArcstoreClient client) throws IOException {
        Selection selection = selectionOptions.createSelection();
        do {
            List<Subring> selected = (subrings.isEmpty()
                            ? List.of(
                                    ReadRequest.selectSubtree().withLimit(limit).withCursor(cursor))
                            : subrings)
                    .stream().map(subring -> subring.withSelection(selection)).toList();
            Page page = countsDocuments ? countDocuments(client, selected) : client.read(coordinate, selected);
            Consumer<JsonWriter> fields = writer -> ResultFields.addPage(writer, page);
            if (readsAllPages && output.printsJson()) {
                OutputOptions.printCheckedLine(JsonLineWriter.replaceLineBreaks(JsonWriter.toBytes(fields)));
            } else {
                output.printResult(fields, () -> formatPage(page));
            }
            cursor = page.subrings().getFirst().cursor();
        } while (readsAllPages && cursor != null);
        return ExitCode.OK;
    }

    /** The counts are of one snapshot, unless one reaches the work limit of a read. */
    private Page countDocuments(ArcstoreClient client, List<Subring> selected) {
        Page page =
                client.read(coordinate, selected.stream().map(Subring::toCount).toList());
        List<SubringResult> totals = new ArrayList<>();
        for (SubringResult first : page.subrings()) {
            long remainingCount = first.cursor() == null
                    ? 0
                    : client.count(coordinate, selected.get(totals.size()).withCursor(first.cursor()));
            totals.add(new SubringResult(
                    first.path(), List.of(), null, Objects.requireNonNull(first.count()) + remainingCount));
        }
        return new Page(page.epoch(), page.nodes(), totals);
    }

    private static String formatPage(Page page) {
        StringJoiner lines = new StringJoiner("\n");
        for (SubringResult subring : page.subrings()) {
            for (Document document : subring.documents()) {
                lines.add(document.getPath() + "\t" + document.getVersion() + "\t"
                        + new String(JsonLineWriter.replaceLineBreaks(document.getJson()), UTF_8));
            }
            if (subring.count() != null) {
                lines.add("Subring '" + subring.path() + "' has " + subring.count() + " selected documents");
            }
            if (subring.cursor() != null) {
                lines.add("Subring '" + subring.path() + "' continues at cursor " + subring.cursor());
            }
        }
        return lines.add("Epoch " + page.epoch() + ", nodes " + String.join(",", page.nodes()))
                .toString();
    }
}
