package io.arcstore.cli.admin;

import io.arcstore.cli.console.DurationText;
import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.model.Role;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code arcstore feed}. */
@Command(
        name = "feed",
        description = "Create, list, delete and read change feeds.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {
            FeedCommand.CreateFeed.class,
            FeedCommand.ListFeeds.class,
            FeedCommand.DeleteFeed.class,
            FeedTailCommand.class
        })
public final class FeedCommand {
    /** What the commands that need the role admin share. */
    abstract static class Subcommand extends AdminCommand {
        final List<Feed> fetchFeeds(ArcstoreClient client) {
            // Any other token gets a topology without feeds, which would look like an empty list.
            client.resolveTokenAsync(getToken(), 0).join().requireRole(Role.ADMIN);
            return ControllerCalls.fetchLatestTopology(client)
                    .getCluster()
                    .getChangeConsumers()
                    .feeds();
        }

        static void addFeed(JsonWriter json, Feed feed) {
            json.addString("name", feed.name())
                    .addString("prefix", Objects.toString(feed.prefix(), null))
                    .addLong("shard_count", feed.shardCount())
                    .addLong("retention_seconds", feed.retentionSeconds())
                    .addBoolean("has_previous", feed.hasPrevious())
                    .addString(
                            "start_time",
                            feed.isStarted()
                                    ? Instant.ofEpochSecond(feed.startSecond()).toString()
                                    : null);
        }
    }

    @Command(
            name = "create",
            description = "Create a feed. It has every change that takes effect after the command returns.")
    static final class CreateFeed extends Subcommand {
        private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

        @Parameters(paramLabel = "NAME", description = "The name under which the feed is read.")
        private String name = "";

        @Option(
                names = "--prefix",
                paramLabel = "COORDINATE",
                description = "Limit the feed to this subtree, which may be above the root.")
        private @Nullable String prefix;

        @Option(
                names = "--shards",
                paramLabel = "N",
                description = "Divide the roots among N shards, which are read separately. Default: 1.")
        private int shardCount = 1;

        @Option(
                names = "--retention",
                paramLabel = "DURATION",
                converter = DurationText.class,
                description = "How long changes stay readable, such as 6h or 7d. Default: 1d.")
        private Duration retention = Duration.ofSeconds(Feed.DEFAULT_RETENTION_SECONDS);

        @Option(names = "--previous", description = "Add the replaced document to each put and delete.")
        private boolean hasPrevious;

        @Override
        int runCommand(ArcstoreClient client) {
            Feed feed = Feed.define(
                    name,
                    new SecureRandom().nextLong(),
                    prefix == null ? null : Coordinate.parseStrictly(prefix),
                    shardCount,
                    retention.toSeconds(),
                    hasPrevious);
            feed.checkLimits();
            ControllerCalls.callAtLatestEpoch(
                    client, epoch -> new ControllerRequest.CreateFeed(feed, epoch), ControllerResponse.Committed.class);
            startFeed(client);
            Feed started = fetchFeeds(client).stream()
                    .filter(other -> other.id() == feed.id())
                    .findFirst()
                    .orElse(feed);
            output.printResult(
                    json -> addFeed(json, started), () -> "Feed '" + name + "' has every change from now on.");
            return ExitCode.OK;
        }

        private void startFeed(ArcstoreClient client) {
            long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
            while (true) {
                try {
                    client.readFeed(new ChangeRequest.ReadFeed(name, 0, null, 0, 0));
                    return;
                } catch (ArcstoreException failure) {
                    if (failure.getCode() != ErrorCode.UNAVAILABLE || System.nanoTime() - deadlineNanos >= 0) {
                        throw new ArcstoreException(
                                failure.getCode(),
                                "feed '" + name + "' exists, but starts only with its first successful read: "
                                        + failure.getMessage());
                    }
                }
            }
        }
    }

    @Command(name = "list", description = "List the feeds.")
    static final class ListFeeds extends Subcommand {
        @Override
        int runCommand(ArcstoreClient client) {
            List<Feed> feeds = fetchFeeds(client);
            Table table = new Table("NAME", "PREFIX", "SHARDS", "RETENTION", "PREVIOUS", "START");
            feeds.forEach(feed -> table.addRow(
                    feed.name(),
                    Objects.toString(feed.prefix(), "all"),
                    feed.shardCount(),
                    Duration.ofSeconds(feed.retentionSeconds())
                            .toString()
                            .substring("PT".length())
                            .toLowerCase(Locale.ROOT),
                    feed.hasPrevious() ? "yes" : "no",
                    feed.isStarted() ? Instant.ofEpochSecond(feed.startSecond()) : "at its first read"));
            output.printResult(json -> json.addObjects("feeds", feeds, feed -> addFeed(json, feed)), table::toString);
            return ExitCode.OK;
        }
    }

    @Command(name = "delete", description = "Delete a feed. Its cursors do not fit a later feed with the same name.")
    static final class DeleteFeed extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The name of the feed.")
        private String name = "";

        @Override
        int runCommand(ArcstoreClient client) {
            Feed feed = fetchFeeds(client).stream()
                    .filter(other -> other.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new ArcstoreException(ErrorCode.NOT_FOUND, "no feed is named '" + name + "'"));
            long epoch = ControllerCalls.call(
                            client, new ControllerRequest.DeleteFeed(feed.id()), ControllerResponse.Committed.class)
                    .epoch();
            TokenCommand.Subcommand.awaitEpoch(client, epoch);
            output.printResult(
                    json -> json.addString("name", name).addLong("epoch", epoch),
                    () -> "Feed '" + name + "' is deleted.");
            return ExitCode.OK;
        }
    }
}
