package io.arcstore.controller;

import io.arcstore.model.format.OptionalField;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.EncodedReport;
import io.arcstore.protocol.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of an {@link EncodedReport}.
 *
 * @param replicaCount how many replicas the node holds, led or not
 * @param ledArcs the replicas that lead their arcs, and those of arcs with neither a leader nor a row
 * @param damagedArcIds the arcs whose replica on the node has unreadable documents
 */
public record NodeReport(
        long backlogRecords,
        int replicaCount,
        List<ReplicaStatus> ledArcs,
        @OptionalField(1) @Nullable DiskSpace diskSpace,
        @OptionalField(2) List<Long> damagedArcIds) {}
