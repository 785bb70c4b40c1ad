package io.arcstore.archive.format;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.RootDepths;
import io.arcstore.model.format.OptionalField;
import io.arcstore.protocol.ArchiveFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an archive can restore. Only the manifest with the highest {@code sequence} counts.
 *
 * @param indexSets ascending
 * @param spans ascending and disjoint
 * @param pendingBase a base of the last span that is being written, or null
 * @param retentionSeconds the one that it was written with, or 0. A later start keeps it, since a shorter default would delete history.
 */
public record Manifest(
        long sequence,
        RootDepths rootDepths,
        List<IndexSet> indexSets,
        List<Span> spans,
        @Nullable Base pendingBase,
        @OptionalField(1) long retentionSeconds) {
    public Manifest(
            long sequence,
            RootDepths rootDepths,
            List<IndexSet> indexSets,
            List<Span> spans,
            @Nullable Base pendingBase) {
        this(sequence, rootDepths, indexSets, spans, pendingBase, 0);
    }

    /**
     * A period of which the archive has every change. A stop, a loss or an expiry of change rows ends it.
     *
     * @param epoch the placement epoch from which the cluster has recorded its changes without a stop or an override
     * @param endSecond exclusive
     * @param bases the complete ones, ascending. None starts before {@code firstSecond}.
     * @param changeIndexes the earlier change files, ascending
     * @param changeFiles the later ones. Those of one root hash are in the order of their changes.
     */
    public record Span(
            long epoch,
            long firstSecond,
            long endSecond,
            List<Base> bases,
            List<ChangeIndex> changeIndexes,
            List<ArchiveFile> changeFiles) {
        /** Returns the commit times that this span restores, or null if it has none yet. */
        public @Nullable TimeRange findRestorableRange() {
            return bases.isEmpty() || bases.getFirst().endSecond() >= endSecond
                    ? null
                    : new TimeRange(
                            bases.getFirst().endSecond() * ChangeRecord.MICROS_PER_SECOND,
                            endSecond * ChangeRecord.MICROS_PER_SECOND - 1);
        }
    }

    /**
     * A copy of all documents. It has the effect of every change before {@code firstSecond}, and of none from {@code endSecond} on.
     *
     * @param indexName that of its {@link FileIndex}
     */
    public record Base(
            long id, String indexName, long firstSecond, long endSecond, long documentCount, long jsonBytes) {}

    /** The indexes of the cluster from {@code firstSecond} on. */
    public record IndexSet(long firstSecond, List<IndexDefinition> definitions) {}

    /** Names the {@link FileIndex} of consecutive change files. */
    public record ChangeIndex(String name, long firstSecond, long endSecond) {}

    /** Commit times in microseconds since 1970. Both are inclusive. */
    public record TimeRange(long firstMicros, long lastMicros) {}

    public List<IndexDefinition> listIndexes(long second) {
        return indexSets.reversed().stream()
                .filter(indexSet -> indexSet.firstSecond() <= second)
                .findFirst()
                .map(IndexSet::definitions)
                .orElse(List.of());
    }

    /** Returns the commit times that the archive restores, ascending. */
    public List<TimeRange> listRestorableRanges() {
        return spans.stream()
                .<TimeRange>mapMulti((span, ranges) -> {
                    TimeRange range = span.findRestorableRange();
                    if (range != null) {
                        ranges.accept(range);
                    }
                })
                .toList();
    }
}
