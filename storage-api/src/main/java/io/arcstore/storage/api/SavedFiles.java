package io.arcstore.storage.api;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import io.arcstore.model.SavedFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The files in which a node saves what an operator's override drops. Its methods block, and any thread may call them. */
public interface SavedFiles {
    /** Ends the names of the files of a replica that a fork has replaced. No command has caused or listed those. */
    String FORK_SUFFIX = "-fork";

    /** One line, with {@code json} under {@code field}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Line(Position position, String field, byte[] json, Origin origin, long expiresAt) {
        public Line(Position position, String field, byte[] json, Origin origin) {
            this(position, field, json, origin, ExpiryTimes.NEVER);
        }
    }

    /**
     * Where a line comes from. Zero stands for a value that is unknown or does not apply.
     *
     * @param arcId the arc whose log or documents have held it
     * @param term that of its log entry
     * @param index that of its log entry
     * @param transactionNumber that of its batch across partitions, which is the same in all arcs
     * @param version that of a stored document
     */
    record Origin(long arcId, long term, long index, long transactionNumber, long version) {
        public static Origin ofEntry(long arcId, long term, long index, long transactionNumber) {
            return new Origin(arcId, term, index, transactionNumber, 0);
        }

        public static Origin ofDocument(long arcId, long version) {
            return new Origin(arcId, 0, 0, 0, version);
        }
    }

    interface LineSink {
        void acceptLines(List<Line> lines) throws IOException;
    }

    /**
     * Appends {@code lines} to the file {@code name}, durably. It creates no empty file.
     *
     * @param isPending whether no override has needed the file yet
     */
    void appendLines(String name, boolean isPending, List<Line> lines) throws IOException;

    /** Makes the pending files permanent, each under the name that {@code renamer} returns for its pending name. */
    void keepPendingFiles(UnaryOperator<String> renamer) throws IOException;

    /** Deletes the pending or the permanent files whose names match {@code nameFilter}, which must have a source that still exists. */
    void deleteFiles(boolean isPending, Predicate<String> nameFilter) throws IOException;

    /** Returns the permanent files. */
    List<SavedFile> listFiles() throws IOException;
}
