package io.arcstore.server.audit;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.server.audit.AuditEvent.Category;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log of one process, as JSON lines. It is thread-safe. A caller only appends to a bounded queue, and a record beyond the bound is
 * counted. A queue has a thread only while it has records.
 */
public final class AuditLog implements AutoCloseable {
    public static final String SUCCESS = "OK";

    static final int MAX_QUEUED_REFUSALS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_QUEUED_RECORDS = 10_000;
    private static final long MAX_FILE_BYTES = 8 << 20;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
    private static final Duration REFUSAL_WRITE_INTERVAL = Duration.ofSeconds(1);

    private final Map<Category, RecordQueue> queues = new EnumMap<>(Category.class);

    private record AuditRecord(
            Instant time,
            AuditEvent event,
            @Nullable String tokenName,
            @Nullable SocketAddress peer,
            String outcome) {
        byte[] toJson() {
            return JsonWriter.toBytes(json -> event.details()
                    .accept(json.addString("time", time.toString())
                            .addString("action", event.action())
                            .addString("token", tokenName)
                            .addString(
                                    "peer",
                                    peer instanceof InetSocketAddress address
                                            ? NetUtil.toSocketAddressString(address)
                                            : null)
                            .addString("outcome", outcome)));
        }
    }

    /** Creates {@code directory} with the first record, but not its parent. If it is null, the records go to the log of the process. */
    public AuditLog(@Nullable Path directory) {
        for (Category category : Category.values()) {
            RotatingFile file = directory == null
                    ? null
                    : new RotatingFile(
                            directory.resolve(category.name().toLowerCase(Locale.ROOT) + ".jsonl"), MAX_FILE_BYTES);
            queues.put(
                    category,
                    category == Category.REFUSALS
                            ? new RecordQueue(file, MAX_QUEUED_REFUSALS, REFUSAL_WRITE_INTERVAL)
                            : new RecordQueue(file, MAX_QUEUED_RECORDS, WRITE_INTERVAL));
        }
    }

    public static boolean isAuthorizationRefusal(ErrorCode code) {
        return code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
    }

    /** Never waits for the disk. {@code tokenName} is null if the token is unknown. */
    public void addRecord(AuditEvent event, @Nullable String tokenName, @Nullable SocketAddress peer, String outcome) {
        Objects.requireNonNull(queues.get(event.category()))
                .addRecord(new AuditRecord(Instant.now(), event, tokenName, peer, outcome));
    }

    /** Writes the queued records, and ignores later ones. */
    @Override
    public void close() {
        queues.values().forEach(RecordQueue::close);
    }

    private static final class RecordQueue {
        private final @Nullable RotatingFile file;
        private final int capacity;
        private final Duration writeInterval;

        /** Is held during I/O, unlike the monitor of this object. */
        private final Object writeLock = new Object();

        private List<AuditRecord> records = new ArrayList<>();
        private long omittedCount;
        private boolean hasWriter;
        private boolean isClosed;

        /** The records that could not be written since the last successful write. It is guarded by {@link #writeLock}. */
        private long failedCount;

        RecordQueue(@Nullable RotatingFile file, int capacity, Duration writeInterval) {
            this.file = file;
            this.capacity = capacity;
            this.writeInterval = writeInterval;
        }

        synchronized void addRecord(AuditRecord record) {
            if (isClosed) {
                return;
            }
            if (records.size() < capacity) {
                records.add(record);
            } else {
                omittedCount++;
            }
            if (!hasWriter) {
                hasWriter = true;
                Thread.startVirtualThread(this::runWriter);
            }
        }

        void close() {
            synchronized (this) {
                isClosed = true;
            }
            writeRecords();
        }

        private void runWriter() {
            do {
                writeRecords();
                LockSupport.parkNanos(writeInterval.toNanos());
            } while (continueWriter());
        }

        private synchronized boolean continueWriter() {
            hasWriter = !records.isEmpty();
            return hasWriter;
        }

        private void writeRecords() {
            synchronized (writeLock) {
                List<AuditRecord> batch;
                long missingCount;
                synchronized (this) {
                    batch = records;
                    missingCount = omittedCount + failedCount;
                    records = new ArrayList<>();
                    omittedCount = 0;
                }
                if (batch.isEmpty()) {
                    return;
                }
                try {
                    writeLines(formatLines(batch, missingCount));
                    failedCount = 0;
                } catch (IOException | RuntimeException failure) {
                    if (failedCount == 0) {
                        LOG.warn(
                                "Cannot write the audit log; its records are counted until that succeeds: {}",
                                failure.toString());
                    }
                    failedCount = missingCount + batch.size();
                }
            }
        }

        private static List<byte[]> formatLines(List<AuditRecord> batch, long missingCount) {
            List<byte[]> lines = new ArrayList<>(batch.size() + 1);
            batch.forEach(record -> lines.add(record.toJson()));
            if (missingCount > 0) {
                lines.add(JsonWriter.toBytes(
                        json -> json.addString("time", Instant.now().toString())
                                .addString("action", "omitted")
                                .addLong("count", missingCount)));
            }
            return lines;
        }

        private void writeLines(List<byte[]> lines) throws IOException {
            if (file == null) {
                lines.forEach(line -> LOG.info("{}", new String(line, StandardCharsets.UTF_8)));
            } else {
                file.appendLines(lines);
            }
        }
    }
}
