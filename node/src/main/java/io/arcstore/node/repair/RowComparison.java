package io.arcstore.node.repair;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The checksums by which replicas compare their hidden rows. */
final class RowComparison {
    private RowComparison() {}

    /** Hashes the requested rows, or a first page of them if the request has no end. */
    static RepairResponse.RowChecksum computeChecksum(
            StoreView view, ArcState state, RepairRequest.ComputeRowChecksum request, int chunkBytes) {
        RowView rows = new RowView(view, state.arc().extent());
        RowRange range =
                new RowRange(request.startKey(), Objects.requireNonNullElse(request.endKey(), RowRange.ALL.end()));
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        long byteCount = 0;
        byte[] nextKey = range.start();
        do {
            RowPage page = rows.scanRows(range.startAt(nextKey), chunkBytes);
            for (Row row : page.rows()) {
                if (!state.getKeyRowClock().isExpired(row)
                        && !state.getCapture().isExpired(row)) {
                    hash.putByteArray(row.key().encode()).putByteArray(row.value());
                }
            }
            byteCount += page.sumLogicalBytes();
            nextKey = page.nextKey();
        } while (nextKey != null && request.endKey() != null);
        return new RepairResponse.RowChecksum(hash.getAsLong(), byteCount, nextKey == null ? range.end() : nextKey);
    }

    /** Marks the rows of {@code owners} as damaged, as far as {@code replica} holds them. */
    static void markDivergence(BufferedStore store, @Nullable ArcReplica replica, Interval owners) {
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        Extent extent = machine == null ? null : machine.getArc().extent();
        if (extent != null && extent.interval().overlaps(owners)) {
            for (int keyPrefix : RowMarks.listKeyPrefixes(extent)) {
                store.add(new StoreOperation.MarkDamaged(keyPrefix, owners.intersect(extent.interval())), 0);
            }
        }
    }
}
