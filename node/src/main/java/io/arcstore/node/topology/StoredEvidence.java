package io.arcstore.node.topology;

import io.arcstore.model.History;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.wire.Codec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fields of {@link HistoryGuard} that survive a restart, because their source may never be reachable again. Release 0.3.1 ignores
 * this record.
 *
 * @param supersededIds see {@link SupersededForks}
 */
public record StoredEvidence(
        Request.@Nullable ReportHistory continuationReport,
        @Nullable History rivalHistory,
        @Nullable TopologyDelta rivalTopology,
        History.@Nullable Recovery overrideBeforeRival,
        long overriddenEpoch,
        List<Long> supersededIds,
        @Nullable SignedPosition lostWrite,
        List<String> aliasSeeds) {
    private static final Codec<StoredEvidence> CODEC = Codec.of(StoredEvidence.class);

    static Optional<StoredEvidence> load(StoredMetadata metadata) {
        return metadata.getValues(MetadataKind.HISTORY_EVIDENCE).stream()
                .findFirst()
                .map(CODEC::decode);
    }

    /** Replaces the stored record, which is durable after the next flush of {@code store}. */
    void saveTo(BufferedStore store) {
        store.putMetadata(MetadataKind.HISTORY_EVIDENCE.createKey(0, 0), CODEC.encode(this));
    }
}
