package io.arcstore.cli.admin;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.server.gateway.json.IndexFields;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arcstore index}. */
@Command(
        name = "index",
        description = "Create, list and delete indexes.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {IndexCommand.CreateIndex.class, IndexCommand.ListIndexes.class, IndexCommand.DeleteIndex.class})
public final class IndexCommand {

    @Command(
            name = "create",
            description = "Create an index, and wait until it is built. The build continues if the command ends.",
            footer =
                    "%nExample: arcstore index create by_status --pattern 'sellers/*/orders/*' --field /status --field /date")
    static final class CreateIndex extends AdminCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
        private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

        @Parameters(paramLabel = "NAME", description = "The name under which the index is queried.")
        private String name = "";

        @Option(
                names = "--pattern",
                required = true,
                paramLabel = "PATTERN",
                description = "The indexed documents. A segment * matches one segment, and a final ** any number.")
        private String pattern = "";

        @Option(
                names = {"--field", "--fields"},
                required = true,
                paramLabel = "POINTER",
                description = "An indexed member, such as /status. Repeat it for up to 4, in the order of the index.")
        private List<String> fields = List.of();

        @Option(
                names = "--scope",
                paramLabel = "SCOPE",
                description =
                        "root for ordered queries within one root, or global for look-ups across roots. Default: root.")
        private IndexDefinition.Scope scope = IndexDefinition.Scope.ROOT;

        @Option(
                names = "--unique",
                description = "Refuse a second document with the same values. It needs the scope global.")
        private boolean isUnique;

        @Option(names = "--no-wait", description = "Return once the build has started.")
        private boolean skipsWait;

        @Override
        int runCommand(ArcstoreClient client) throws InterruptedException {
            IndexDefinition definition = new IndexDefinition(name, pattern, scope, isUnique, List.copyOf(fields));
            CompiledIndex.checkDefinition(definition);
            IndexStatus created = client.createIndex(definition);
            IndexStatus status = skipsWait ? created : awaitBuild(client, created);
            if (status.index().failure() != null) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "the build of index '" + name + "' has failed: "
                                + status.index().failure()
                                + ". Change the document, then delete the index and create it again.");
            }
            output.printResult(
                    json -> IndexFields.addStatus(json, status),
                    () -> "Index '" + name + "' is "
                            + IndexFields.formatConstant(status.index().getState()) + ".");
            return ExitCode.OK;
        }

        private IndexStatus awaitBuild(ArcstoreClient client, IndexStatus created) throws InterruptedException {
            IndexStatus status = created;
            long reportedNanos = System.nanoTime();
            while (status.index().getState() == Index.State.BUILDING) {
                Thread.sleep(POLL_INTERVAL);
                status = client.getIndex(name);
                if (System.nanoTime() - reportedNanos >= REPORT_INTERVAL.toNanos()) {
                    reportedNanos = System.nanoTime();
                    System.err.println("Built in " + status.builtArcCount() + " of " + status.arcCount() + " arcs.");
                }
            }
            TokenCommand.Subcommand.awaitEpoch(client, status.index().readyEpoch());
            return status;
        }
    }

    @Command(name = "list", description = "List the indexes, with the progress of their builds.")
    static final class ListIndexes extends AdminCommand {
        @Override
        int runCommand(ArcstoreClient client) {
            List<IndexStatus> indexes = client.listIndexes();
            Table table = new Table("NAME", "PATTERN", "SCOPE", "FIELDS", "STATE");
            for (IndexStatus status : indexes) {
                IndexDefinition definition = status.index().definition();
                table.addRow(
                        definition.name(),
                        definition.pattern(),
                        IndexFields.formatConstant(definition.scope()) + (definition.isUnique() ? ", unique" : ""),
                        String.join(" ", definition.fields()),
                        describeState(status));
            }
            output.printResult(json -> IndexFields.addList(json, indexes), table::toString);
            return ExitCode.OK;
        }

        private static String describeState(IndexStatus status) {
            return switch (status.index().getState()) {
                case BUILDING -> "building, " + status.builtArcCount() + " of " + status.arcCount() + " arcs";
                case READY -> "ready";
                case FAILED -> "failed: " + status.index().failure();
            };
        }
    }

    @Command(name = "delete", description = "Delete an index. The nodes free its space in the background.")
    static final class DeleteIndex extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The name of the index.")
        private String name = "";

        @Override
        int runCommand(ArcstoreClient client) {
            long epoch = client.deleteIndex(name);
            TokenCommand.Subcommand.awaitEpoch(client, epoch);
            output.printResult(
                    json -> json.addString("name", name).addLong("epoch", epoch),
                    () -> "Index '" + name + "' is deleted.");
            return ExitCode.OK;
        }
    }
}
