package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** A request of the controller to an owner of an arc, for the data from which it chooses splits inside roots. */
public sealed interface StatisticsRequest extends Request {
    long arcId();

    /** Asks for a {@link StatisticsResponse.WriteStatistics}, which costs at most one seek. */
    @Tag(25210)
    record GetWriteStatistics(long arcId) implements StatisticsRequest {}

    /** Asks for a {@link StatisticsResponse.SizeStatistics}, which scans the whole arc. */
    @Tag(54334)
    record GetSizeStatistics(long arcId) implements StatisticsRequest {}
}
