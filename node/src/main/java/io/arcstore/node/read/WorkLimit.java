package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.Scan;
import java.util.List;

/**
 * How many slices a read may take in one arc before it ends with a {@link ScanResult.Suspension}. It depends on no clock, so equal
 * reads of equal data end at the same key on every node and under any load. See journal/selections.md.
 */
final class WorkLimit {
    /** A read that only passes keys below its depth. */
    private static final int SKIPPING_SLICES = 8;

    /** A read of one root with a selection, which is one snapshot: about 250,000 small documents. */
    private static final int FILTERING_SLICES = 128;

    /** One step of a scan of the whole cluster. It is no snapshot, so a cursor costs only a round trip. */
    private static final int ARC_SLICES = 8;

    /** However small the slices and the share of an arc are, a read without a selection passes this many keys. */
    private static final int MIN_SKIPPING_STEPS = 256;

    private WorkLimit() {}

    /** The stripes of a root share the limit. Each earlier conflict of the read halves it twice, so that it fits a commit pause. */
    static int countSlices(Arc arc, boolean isInRoot, List<Scan> scans, int conflictCount, int sliceStepCount) {
        int sliceCount = !isInRoot ? ARC_SLICES : Scan.hasSelection(scans) ? FILTERING_SLICES : SKIPPING_SLICES;
        Stripe stripe = arc.extent().stripe();
        int share = stripe == null || !isInRoot ? sliceCount : sliceCount / stripe.count();
        int minSliceCount =
                Scan.hasSelection(scans) ? 1 : Math.ceilDiv(MIN_SKIPPING_STEPS, Math.max(1, sliceStepCount));
        return Math.max(minSliceCount, share >> (2 * Math.clamp(conflictCount, 0, 8)));
    }
}
