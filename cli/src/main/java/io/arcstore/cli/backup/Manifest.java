package io.arcstore.cli.backup;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.RootDepths;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.server.gateway.json.Versions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of a backup.
 *
 * @param startTime in ISO 8601; the backup has the effect of every write that was acknowledged before it
 * @param lastVersion the highest version that the source had issued, or 0 if the manifest has none
 * @param isClusterSnapshot whether all roots are from one moment; otherwise each root is from its own
 */
public record Manifest(
        String clusterId,
        String startTime,
        RootDepths rootDepths,
        int partCount,
        long documentCount,
        long lastVersion,
        boolean isClusterSnapshot,
        boolean hasExpiryTimes,
        List<IndexDefinition> indexes) {
    private static final int FORMAT_VERSION = 2;

    /** Release 0.3.1 reads only this one, which has no expiry times and no indexes. */
    private static final int PLAIN_FORMAT_VERSION = 1;

    public void writeFields(JsonWriter writer) {
        boolean isPlain = !hasExpiryTimes && indexes.isEmpty();
        writer.addLong("format_version", isPlain ? PLAIN_FORMAT_VERSION : FORMAT_VERSION)
                .addString("cluster_id", clusterId)
                .addString("start_time", startTime)
                .addObject(
                        "root_depths",
                        depths -> rootDepths.rules().forEach(rule -> depths.addLong(rule.firstSegment(), rule.depth())))
                .addLong("part_count", partCount)
                .addLong("document_count", documentCount)
                .addString("last_version", Long.toString(lastVersion))
                .addBoolean("is_cluster_snapshot", isClusterSnapshot);
        if (!isPlain) {
            writer.addBoolean("has_expiry_times", hasExpiryTimes)
                    .addObjects("indexes", indexes, index -> ManifestIndexes.writeFields(writer, index));
        }
    }

    public String describeConsistency() {
        return "The backup of " + startTime
                + (isClusterSnapshot
                        ? " is one snapshot of the whole cluster."
                        : " is consistent per root, because writes ran while it was taken.");
    }

    static Manifest readManifest(JsonReader reader) {
        List<RootDepths.Rule> rules = new ArrayList<>();
        var fields = new Object() {
            @Nullable
            Long partCount;

            String clusterId = "";
            String startTime = "";
            long documentCount;
            long lastVersion;
            boolean isClusterSnapshot;
            boolean hasExpiryTimes;
            List<IndexDefinition> indexes = List.of();
        };
        reader.readObject(name -> {
            switch (name) {
                case "format_version" -> reader.readLong(1, FORMAT_VERSION);
                case "cluster_id" -> fields.clusterId = reader.readString();
                case "start_time" -> fields.startTime = reader.readString();
                case "root_depths" ->
                    reader.readObject(segment -> rules.add(
                            new RootDepths.Rule(segment, (int) reader.readLong(1, Limits.MAX_COORDINATE_SEGMENTS))));
                case "part_count" -> fields.partCount = reader.readLong(1, Integer.MAX_VALUE);
                case "document_count" -> fields.documentCount = reader.readLong(0, Long.MAX_VALUE);
                case "last_version" ->
                    fields.lastVersion = Versions.parseVersion(reader.readString())
                            .orElseThrow(() -> reader.createFieldError("must be a version"));
                case "is_cluster_snapshot" -> fields.isClusterSnapshot = reader.readBoolean();
                case "has_expiry_times" -> fields.hasExpiryTimes = reader.readBoolean();
                case "indexes" ->
                    fields.indexes = reader.readArray(Limits.MAX_INDEXES, () -> ManifestIndexes.readDefinition(reader));
                default -> reader.skipDocument();
            }
        });
        return new Manifest(
                fields.clusterId,
                fields.startTime,
                new RootDepths(rules),
                reader.requireField(fields.partCount, "part_count").intValue(),
                fields.documentCount,
                fields.lastVersion,
                fields.isClusterSnapshot,
                fields.hasExpiryTimes,
                fields.indexes);
    }
}
