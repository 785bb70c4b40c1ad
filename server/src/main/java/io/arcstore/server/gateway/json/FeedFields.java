package io.arcstore.server.gateway.json;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feed;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON forms of a read of a feed and of its changes. */
public final class FeedFields {
    public static final int MAX_WAIT_SECONDS = 60;

    /** RFC 3339 with a fixed number of digits, so that times compare as text. */
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

    private FeedFields() {}

    /** An empty {@code body} stands for an empty object. */
    public static ChangeRequest.ReadFeed parseRequest(String feedName, byte[] body) {
        var fields = new Object() {
            int shard;

            @Nullable
            String cursor;

            int limit = ChangeRequest.ReadFeed.DEFAULT_LIMIT;
            long waitMillis;
        };
        if (body.length > 0) {
            JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", reader -> {
                reader.readObject(name -> {
                    switch (name) {
                        case "shard" -> fields.shard = (int) reader.readLong(0, Feed.MAX_SHARD_COUNT - 1);
                        case "cursor" -> fields.cursor = reader.isNull() ? null : reader.readString();
                        case "limit" -> fields.limit = (int) reader.readLong(0, ChangeRequest.ReadFeed.MAX_LIMIT);
                        case "wait_seconds" -> fields.waitMillis = readWaitMillis(reader);
                        default -> throw reader.createUnknownFieldError("shard, cursor, limit or wait_seconds");
                    }
                });
                return fields;
            });
        }
        return new ChangeRequest.ReadFeed(feedName, fields.shard, fields.cursor, fields.limit, fields.waitMillis);
    }

    public static void addPage(JsonWriter writer, FeedPage page) {
        writer.addObjects("changes", page.changes(), change -> addChange(writer, change, page.hasPrevious()))
                .addString("cursor", page.cursor())
                .addLong("shard_count", page.shardCount());
    }

    /** An absent document has no field, since {@code null} is a document. */
    public static void addChange(JsonWriter writer, ChangeRecord change, boolean hasPrevious) {
        writer.addString("type", change.type().getName());
        if (change.type() != ChangeRecord.Type.GAP) {
            Versions.addVersion(
                    writer.addString("coordinate", PositionCodec.decodePath(change.position())), change.version());
        }
        writer.addString("time", TIME_FORMAT.format(change.getTime()));
        if (change.json() != null) {
            writer.addExpiryTime(change.expiresAt()).addDocument("document", change.json());
        }
        if (change.previousJson() != null) {
            writer.addDocument("previous_document", change.previousJson());
        } else if (hasPrevious
                && !change.isPreviousKnown()
                && (change.type() == ChangeRecord.Type.PUT || change.type().deletesSingleDocument())) {
            writer.addBoolean("is_previous_omitted", true);
        }
    }

    private static long readWaitMillis(JsonReader reader) {
        double seconds = Double.parseDouble(reader.readNumberText());
        if (seconds < 0 || seconds > MAX_WAIT_SECONDS) {
            throw reader.createFieldError("must be from 0 to " + MAX_WAIT_SECONDS);
        }
        return Math.round(seconds * 1000);
    }
}
