package io.arcstore.protocol;

/**
 * A committed entry of an arc, which a client has seen applied. The arc keeps it for good, unless an operator accepts its loss. The
 * position is complete in itself: a client needs only to return it, and a node checks it against its own replica.
 *
 * @param splitEpoch that of the arc at this entry. The children of later splits contain the entry too.
 * @param lossStamp increases with each loss that an operator has accepted in the arc
 */
public record ArcPosition(long arcId, long splitEpoch, long lossStamp, long term, long index) {
    /** Returns whether this position makes {@code other}, of the same arc, redundant. */
    public boolean isAfter(ArcPosition other) {
        return lossStamp != other.lossStamp ? lossStamp > other.lossStamp : index > other.index;
    }
}
