package io.arcstore.storage.documents;

import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.integrity.TableRestorer;
import io.arcstore.storage.space.DataDisk;
import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.ExternalFileIngestionInfo;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;
import org.rocksdb.TableFileDeletionInfo;

/**
 * Writes the copy and the sidecar of each table before the manifest names it, and passes on the results of the
 * background jobs, whose failures RocksDB ignores without its paranoid checks. It does not use
 * {@code onBackgroundError}, because the Java binding has no constant for a flush without a write-ahead log.
 */
final class RocksEventListener extends AbstractEventListener {
    private final FileCopies copies;
    private final TableRestorer restorer;
    private final DataDisk disk;
    /** A job writes one table at a time. */
    private final Map<Integer, File> unfinishedTablesByJobId = new ConcurrentHashMap<>();

    /** The finished tables of each running compaction, which are not live yet. */
    private final Map<Integer, Long> outputBytesByJobId = new ConcurrentHashMap<>();

    private final AtomicLong finishedTableBytes = new AtomicLong();
    private volatile @Nullable Handler handler;
    private volatile boolean isFlushOutOfSpace;
    private volatile boolean hasFlushRequestFailed;

    /** Its methods run on any thread, and must not block. */
    interface Handler {
        void onFilesChanged();

        void onDamage(RocksDBException exception);

        /** Receives a failure that is neither damage to a live table nor a lack of space. */
        void onFailure(RocksDBException exception);
    }

    RocksEventListener(FileCopies copies, TableRestorer restorer, DataDisk disk) {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED,
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_TABLE_FILE_DELETED,
                EnabledEventCallback.ON_FLUSH_COMPLETED,
                EnabledEventCallback.ON_COMPACTION_COMPLETED,
                EnabledEventCallback.ON_EXTERNAL_FILE_INGESTED);
        this.copies = copies;
        this.restorer = restorer;
        this.disk = disk;
    }

    /** RocksDB does not report the end of a cancelled compaction. */
    void forgetCompactions() {
        outputBytesByJobId.clear();
    }

    /** Earlier events are dropped. A failed job is repeated. */
    void setHandler(Handler newHandler) {
        handler = newHandler;
    }

    void reportDamage(RocksDBException exception) {
        if (handler != null) {
            handler.onDamage(exception);
        }
    }

    /** Returns whether the last flush found the disk full. */
    boolean isFlushOutOfSpace() {
        return isFlushOutOfSpace;
    }

    void setFlushRequestFailed(boolean hasFailed) {
        hasFlushRequestFailed = hasFailed;
    }

    /** Returns whether a request for a flush has failed, and no flush has completed since. */
    boolean hasFlushRequestFailed() {
        return hasFlushRequestFailed;
    }

    /** Returns what flushes and compactions have written to tables, including unfinished ones. */
    long measureWrittenBytes() {
        return finishedTableBytes.get()
                + unfinishedTablesByJobId.values().stream()
                        .mapToLong(File::length)
                        .sum();
    }

    /** Returns the size of the finished tables of the running compactions. */
    long sumCompactionOutputBytes() {
        return outputBytesByJobId.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void onTableFileCreationStarted(TableFileCreationBriefInfo creation) {
        unfinishedTablesByJobId.put(creation.getJobId(), new File(creation.getFilePath()));
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo creation) {
        finishedTableBytes.addAndGet(creation.getFileSize());
        unfinishedTablesByJobId.remove(creation.getJobId());
        if (creation.getReason() == TableFileCreationReason.COMPACTION) {
            outputBytesByJobId.merge(creation.getJobId(), creation.getFileSize(), Long::sum);
        }
        RocksDBException result = new RocksDBException(creation.getStatus());
        if (RocksErrors.hasStatus(result, Status.Code.Ok)) {
            boolean isMetadata = creation.getColumnFamilyName().equals(TableFile.METADATA_FAMILY);
            if (!isMetadata
                    && creation.getReason() == TableFileCreationReason.COMPACTION
                    && disk.isCompactionShortOfInodes()) {
                // As on a full disk, the copy and the sidecar follow in the background.
                return;
            }
            copies.copyTable(Path.of(creation.getFilePath()), isMetadata);
            var _ = copies.writeSidecar(Path.of(creation.getFilePath()), /* isNew= */ true);
        } else if (creation.getReason() == TableFileCreationReason.FLUSH) {
            isFlushOutOfSpace = DataDisk.isOutOfSpace(result);
            reportIfFailure(result);
        }
    }

    @Override
    public void onTableFileDeleted(TableFileDeletionInfo deletion) {
        reportFilesChanged();
    }

    @Override
    public void onFlushCompleted(RocksDB rocks, FlushJobInfo job) {
        isFlushOutOfSpace = false;
        hasFlushRequestFailed = false;
        reportFilesChanged();
    }

    @Override
    public void onCompactionCompleted(RocksDB rocks, CompactionJobInfo job) {
        outputBytesByJobId.remove(job.jobId());
        RocksDBException result = new RocksDBException(job.status());
        if (RocksErrors.hasStatus(result, Status.Code.Ok)) {
            // The input tables are deleted after this call, and the copy must not name them any more.
            copies.updateManifestCopy();
            reportFilesChanged();
        } else if (RocksErrors.isDamage(result)) {
            // RocksDB repeats the compaction.
            if (!restorer.restoreAfterFailure(result)) {
                reportDamage(result);
            }
        } else if (DataDisk.isOutOfSpace(result)) {
            disk.releaseForCompaction();
        } else {
            reportIfFailure(result);
        }
    }

    @Override
    public void onExternalFileIngested(RocksDB rocks, ExternalFileIngestionInfo ingestion) {
        reportFilesChanged();
    }

    private void reportFilesChanged() {
        if (handler != null) {
            handler.onFilesChanged();
        }
    }

    private void reportIfFailure(RocksDBException result) {
        boolean isFailure = RocksErrors.hasStatus(result, Status.Code.IOError)
                || RocksErrors.hasStatus(result, Status.Code.Corruption);
        if (handler != null && isFailure && !DataDisk.isOutOfSpace(result)) {
            handler.onFailure(result);
        }
    }
}
