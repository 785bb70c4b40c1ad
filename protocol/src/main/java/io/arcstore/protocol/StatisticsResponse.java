package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An answer to a {@link StatisticsRequest}. */
public sealed interface StatisticsResponse extends Response {
    /**
     * A sample of the positions that an arc has recently written.
     *
     * @param collection the deepest ancestor of a large part of {@code positions}, or null if there is none
     * @param lastPosition the highest stored position of the arc below {@code collection}
     * @param isUnsaturatedPrimary whether the arc orders many transactions of its root, and its leader has the CPU time for more
     */
    @Tag(22621)
    record WriteStatistics(
            Arc arc,
            List<Position> positions,
            @Nullable Position collection,
            @Nullable Position lastPosition,
            @OptionalField(1) boolean isUnsaturatedPrimary)
            implements StatisticsResponse {}

    /**
     * The largest root of an arc, or null if the arc is empty.
     *
     * @param rootUsage the part of {@code root} that is in the arc
     * @param positions ascending positions of {@code root}, at about equal distances in size
     */
    @Tag(29333)
    record SizeStatistics(Arc arc, Usage arcUsage, @Nullable Position root, Usage rootUsage, List<Position> positions)
            implements StatisticsResponse {}
}
