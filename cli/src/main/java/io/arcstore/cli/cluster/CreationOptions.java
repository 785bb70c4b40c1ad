package io.arcstore.cli.cluster;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.RootDepths;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A picocli mixin with the settings that are chosen when a cluster is created. */
final class CreationOptions {
    @Option(
            names = "--replication-factor",
            paramLabel = "R",
            description =
                    "Copies of each document: 1, 3 or 5. Default: 3, or 1 until a single node has grown to three.")
    private @Nullable Integer replicationFactor;

    @Option(
            names = "--root-depth",
            paramLabel = "SEGMENT=DEPTH",
            description = "How many segments form the roots under a first segment. Default: 2.")
    private Map<String, Integer> rootDepths = new LinkedHashMap<>();

    ClusterSettings toSettings(int nodeCount) {
        List<RootDepths.Rule> rules = new ArrayList<>();
        rootDepths.forEach((segment, depth) -> {
            if (!Coordinate.parse(segment).segments().equals(List.of(segment))
                    || depth < 1
                    || depth > Limits.MAX_COORDINATE_SEGMENTS) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "--root-depth is " + segment + "=" + depth + "; expected one segment and a depth from 1 to "
                                + Limits.MAX_COORDINATE_SEGMENTS);
            }
            rules.add(new RootDepths.Rule(segment, depth));
        });
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        return new ClusterSettings(
                Objects.requireNonNullElse(replicationFactor, nodeCount == 1 ? 1 : defaults.replicationFactor()),
                new RootDepths(rules),
                defaults.migrationBytesPerSecond(),
                defaults.maxArcBytes(),
                defaults.rebuildDelayMillis(),
                defaults.replicasPerNode(),
                replicationFactor != null);
    }
}
