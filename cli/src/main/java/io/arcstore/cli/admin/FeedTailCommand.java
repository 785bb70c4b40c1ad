package io.arcstore.cli.admin;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.server.bulk.Retries;
import io.arcstore.server.gateway.json.FeedFields;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arcstore feed tail}. */
@Command(
        name = "tail",
        description = "Print the changes of a feed as JSON Lines, from the oldest one, and wait for more.")
final class FeedTailCommand extends AdminCommand {
    private static final long WAIT_MILLIS = 10_000;

    @Parameters(paramLabel = "NAME", description = "The name of the feed.")
    private String name = "";

    @Option(names = "--shard", paramLabel = "N", description = "Read only this shard, counted from 0. Default: all.")
    private @Nullable Integer shard;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Continue from this cursor of --shard, or of shard 0. 'now' skips all earlier changes.")
    private @Nullable String cursor;

    @Option(
            names = "--no-follow",
            description = "Exit after the last change, and print each shard's cursor on standard error.")
    private boolean exitsAtEnd;

    private record ShardPage(int shard, @Nullable String cursor, CompletableFuture<FeedPage> page) {}

    @Override
    int runCommand(ArcstoreClient client) throws IOException, InterruptedException {
        int firstShard = Objects.requireNonNullElse(shard, 0);
        int shardCount = client.readFeed(new ChangeRequest.ReadFeed(name, firstShard, cursor, 0, 0))
                .shardCount();
        int openCount = shard == null && (cursor == null || cursor.equals(ChangeRequest.ReadFeed.NOW)) ? shardCount : 1;
        BlockingQueue<ShardPage> completed = new LinkedBlockingQueue<>();
        for (int index = firstShard; index < firstShard + openCount; index++) {
            requestPage(client, index, cursor, completed);
        }
        while (openCount > 0) {
            ShardPage next = completed.take();
            FeedPage page = next.page().isCompletedExceptionally()
                    ? Retries.runStep(
                            "shard " + next.shard(), _ -> client.readFeed(createRequest(next.shard(), next.cursor())))
                    : next.page().join();
            if (exitsAtEnd && page.changes().isEmpty()) {
                System.err.println("Shard " + next.shard() + " continues at " + page.cursor());
                openCount--;
            } else {
                requestPage(client, next.shard(), page.cursor(), completed);
                printChanges(page);
            }
        }
        return ExitCode.OK;
    }

    private void requestPage(ArcstoreClient client, int index, @Nullable String from, Queue<ShardPage> completed) {
        CompletableFuture<FeedPage> page = client.readFeedAsync(createRequest(index, from));
        var _ = page.whenComplete((_, _) -> completed.add(new ShardPage(index, from, page)));
    }

    private ChangeRequest.ReadFeed createRequest(int index, @Nullable String from) {
        return new ChangeRequest.ReadFeed(
                name, index, from, ChangeRequest.ReadFeed.DEFAULT_LIMIT, exitsAtEnd ? 0 : WAIT_MILLIS);
    }

    private static void printChanges(FeedPage page) {
        for (ChangeRecord change : page.changes()) {
            byte[] line = JsonWriter.toBytes(writer -> FeedFields.addChange(writer, change, page.hasPrevious()));
            // A line break in JSON is white space between tokens.
            for (int index = 0; index < line.length; index++) {
                line[index] = line[index] == '\n' || line[index] == '\r' ? (byte) ' ' : line[index];
            }
            OutputOptions.printCheckedLine(line);
        }
    }
}
