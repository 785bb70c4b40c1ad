package io.arcstore.protocol.wire;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Placement;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.List;
import java.util.stream.Stream;

/** Measures responses, without decoding the scan results that are already encoded. */
public final class ReplyBytes {
    /** A member, or the placement or status of an arc without its boundaries. */
    private static final int CLUSTER_ELEMENT_BYTES = 128;

    private ReplyBytes() {}

    /** Estimates the encoded size of a response that grows with the cluster. Returns 0 for any other one. */
    public static long estimateClusterDescription(Response response) {
        if (response instanceof Response.NodeStatus status) {
            return estimateArcs(status.replicas().stream().map(ReplicaStatus::arc));
        }
        if (response instanceof Response.TopologyResult result) {
            ClusterState cluster = result.delta().cluster();
            long memberCount = cluster == null ? 0 : cluster.members().size();
            return CLUSTER_ELEMENT_BYTES * memberCount
                    + estimateArcs(result.delta().placements().stream().map(Placement::arc));
        }
        return 0;
    }

    /** Estimates the encoded size of one placement or status for each of {@code arcs}. */
    public static long estimateArcs(Stream<Arc> arcs) {
        return arcs.map(arc -> arc.extent().interval())
                .mapToLong(interval -> CLUSTER_ELEMENT_BYTES
                        + interval.start().bytes().length
                        + interval.end().bytes().length)
                .sum();
    }

    /** Includes the overlays of a partition step. */
    public static long sumResult(Response.ReadResult result) {
        PartitionStep.State state = result.partitionState();
        return sumResults(result.results())
                + (state == null || state.intents() == null
                        ? 0
                        : state.intents().countBytes());
    }

    /** Returns how much of a {@link ScanLimit} {@code results} take. */
    public static long sumResults(List<ScanResult> results) {
        long byteCount = 0;
        for (ScanResult result : results) {
            byteCount += sumDocuments(result.documents());
        }
        return byteCount;
    }

    /** Counts compressed documents at their plain size. */
    public static long sumDocuments(List<StoredDocument> documents) {
        if (documents instanceof CompressedDocuments compressed) {
            return compressed.getReplyBytes();
        }
        if (documents instanceof EncodedList<StoredDocument> encoded) {
            return encoded.getEncodedBytes() + (long) encoded.size() * ScanLimit.DOCUMENT_OVERHEAD_BYTES;
        }
        long byteCount = 0;
        for (StoredDocument document : documents) {
            byteCount += ScanLimit.getReplyBytes(document);
        }
        return byteCount;
    }
}
