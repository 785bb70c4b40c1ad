package io.arcstore.cli.backup;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import io.arcstore.routing.CapturedArc;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** One attempt to copy the retained snapshots of an interval to a file. It keeps those that wait from expiring. */
final class PartCopy {
    private static final int MAX_DOCUMENTS_PER_READ = 4096;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
    private static final long RENEWAL_INTERVAL_NANOS =
            TimeUnit.SECONDS.toNanos(BackupRequest.SNAPSHOT_IDLE_TIMEOUT_SECONDS) / 4;

    private final ArcstoreClient client;
    private final Interval interval;
    private final Queue<CapturedArc> waitingArcs;
    private final LongConsumer progressListener;
    private long lastRenewalNanos = System.nanoTime();
    private long documentCount;
    private boolean hasExpiryTimes;

    PartCopy(ArcstoreClient client, Interval interval, List<CapturedArc> arcs, LongConsumer progressListener) {
        this.client = client;
        this.interval = interval;
        this.waitingArcs = new ArrayDeque<>(arcs);
        this.progressListener = progressListener;
    }

    /** Creates {@code file}, and returns its line of the checksum file. */
    String writeFile(Path file) throws IOException {
        return BackupDirectory.createFile(file, this::writeRecords);
    }

    long getDocumentCount() {
        return documentCount;
    }

    private void writeRecords(OutputStream destination) throws IOException {
        try (DataOutputStream output = PartFormat.openOutput(destination)) {
            while (!waitingArcs.isEmpty()) {
                copyArc(waitingArcs.remove(), output);
            }
            PartFormat.writeEnd(output);
        } catch (ArcstoreException failure) {
            progressListener.accept(-documentCount);
            throw failure;
        }
    }

    boolean hasExpiryTimes() {
        return hasExpiryTimes;
    }

    private void copyArc(CapturedArc arc, DataOutputStream output) throws IOException {
        Position start = interval.start();
        ScanResult result;
        do {
            renewWaitingArcs();
            result = readDocuments(arc, new Interval(start, interval.end()), MAX_DOCUMENTS_PER_READ);
            for (StoredDocument document : result.documents()) {
                if (document.expiresAt() != ExpiryTimes.NEVER) {
                    PartFormat.writeExpiry(output, document.expiresAt());
                    hasExpiryTimes = true;
                }
                PartFormat.writeRecord(
                        output, PositionCodec.decode(document.position()).toString(), document.json());
                start = document.position().getSuccessor();
            }
            documentCount += result.documents().size();
            progressListener.accept(result.documents().size());
        } while (result.hasMore());
    }

    private void renewWaitingArcs() {
        if (System.nanoTime() - lastRenewalNanos >= RENEWAL_INTERVAL_NANOS) {
            lastRenewalNanos = System.nanoTime();
            waitingArcs.forEach(arc -> readDocuments(arc, interval, 0));
        }
    }

    private ScanResult readDocuments(CapturedArc arc, Interval remaining, int limit) {
        Response response = client.callNode(arc.nodeId(), arc.createRead(remaining, limit), READ_TIMEOUT);
        if (response instanceof Response.ErrorResponse && client.fetchTopology().findMember(arc.nodeId()) == null) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE,
                    "node " + arc.nodeId() + " was removed with the snapshot of arc "
                            + arc.arc().id());
        }
        return response.requireType(Response.PartitionResult.class).results().getFirst();
    }
}
