package io.arcstore.storage.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the failures of RocksDB, which gives the file and the system call only in its messages. */
public final class RocksErrors {
    /** RocksDB reports a file of a later release as corruption. */
    private static final Pattern NEWER_FORMAT =
            Pattern.compile("unsupported (format_version|checksum type)|newer version|future feature|unknown tag");

    private static final Pattern LOST_CONTENT = Pattern.compile("While pread|\\.sst: No such file or directory");
    private static final Pattern MANIFEST_QUOTA =
            Pattern.compile("/(MANIFEST-[0-9]+|[0-9]+\\.dbtmp): Disk quota exceeded");
    private static final Pattern TABLE_NAME = Pattern.compile("/([0-9]+\\.sst)");

    private RocksErrors() {}

    public static boolean hasStatus(RocksDBException exception, Status.Code code) {
        Status status = exception.getStatus();
        return status != null && status.getCode() == code;
    }

    /** Returns whether stored bytes are wrong, unreadable or missing. A denied access is no damage. */
    public static boolean isDamage(RocksDBException exception) {
        return hasStatus(exception, Status.Code.Corruption)
                || LOST_CONTENT.matcher(String.valueOf(exception.getMessage())).find();
    }

    public static boolean isNewerFormat(RocksDBException exception) {
        return hasStatus(exception, Status.Code.NotSupported)
                || NEWER_FORMAT.matcher(String.valueOf(exception.getMessage())).find();
    }

    public static void throwUnlessDamage(RocksDBException exception) throws RocksDBException {
        if (!isDamage(exception)) {
            throw exception;
        }
    }

    /** RocksDB recovers from ENOSPC on its manifest, but after EDQUOT it repeats that error for every write and flush. */
    public static void throwIfReopenRequired(RocksDBException exception) {
        String message = String.valueOf(exception.getMessage());
        if (MANIFEST_QUOTA.matcher(message).find()) {
            throw new ReopenRequiredException("RocksDB has stopped its writes after '" + message + "'");
        }
    }

    public static List<String> findTableNames(RocksDBException exception) {
        return TABLE_NAME
                .matcher(String.valueOf(exception.getMessage()))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Translates a failure to open the database. Only damage permits a quarantine. */
    public static RuntimeException toStartError(RocksDBException exception) {
        if (isNewerFormat(exception)) {
            return new UncheckedIOException(new IOException(
                    "the document store has a file in the format of a newer release; start that release: "
                            + exception.getMessage(),
                    exception));
        }
        return hasStatus(exception, Status.Code.Corruption)
                ? new CorruptDataException("the document store is damaged: " + exception.getMessage(), exception)
                : toFatalError(exception);
    }

    /** Returns the exception that stops the node, and leaves its files as they are. */
    public static UncheckedIOException toFatalError(RocksDBException exception) {
        return new UncheckedIOException(
                "the document store failed: " + exception.getMessage(), new IOException(exception));
    }
}
