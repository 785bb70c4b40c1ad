package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.protocol.BackupRequest.AdvanceArcVersion;
import io.arcstore.routing.CapturedArc;
import io.arcstore.server.bulk.PartTasks;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;

/**
 * Moves a cluster to versions that no holder of an earlier version can match, before a restore. The new range starts far
 * above the versions of the backup and of the cluster, so the source does not reach it by writing. Its start is also random,
 * because two restores of one backup cannot know of each other. See journal/restored-versions.md.
 */
public final class VersionRange {
    /** 22 years of 100,000 writes per second to one arc. */
    private static final long MIN_GAP = 1L << 46;

    private VersionRange() {}

    /** Returns once every arc of {@code target}, with or without documents, issues only versions of a new range. */
    static void startNewRange(ArcstoreClient client, Interval target, long sourceVersion, int parallelism)
            throws IOException {
        List<Interval> intervals =
                BackupWriter.planIntervals(client.fetchTopology().getArcIndex().findOverlapping(Interval.ALL)).stream()
                        .filter(target::overlaps)
                        .toList();
        long clusterVersion = findLastVersion(PartTasks.runWithRetries(
                client,
                intervals.size(),
                parallelism,
                index -> client.captureInterval(intervals.get(index), /* isRetained= */ false)));
        long startVersion = drawStartVersion(Math.max(clusterVersion, sourceVersion));
        PartTasks.runWithRetries(
                client,
                intervals.size(),
                parallelism,
                index -> client.advanceVersions(intervals.get(index), startVersion));
    }

    static long findLastVersion(List<List<CapturedArc>> arcsByPart) {
        return arcsByPart.stream()
                .flatMap(List::stream)
                .mapToLong(CapturedArc::lastVersion)
                .max()
                .orElseThrow();
    }

    static long drawStartVersion(long lastVersion) {
        if (lastVersion > AdvanceArcVersion.MAX_VERSION - 2 * MIN_GAP) {
            throw new ArcstoreException(
                    ErrorCode.CONDITION_FAILED,
                    "no range of versions is left above " + lastVersion
                            + "; export the source and import it into a new cluster");
        }
        return lastVersion + MIN_GAP + new SecureRandom().nextLong(MIN_GAP);
    }
}
