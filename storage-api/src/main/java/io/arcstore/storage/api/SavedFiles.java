package io.arcstore.storage.api;

import io.arcstore.model.Position;
import io.arcstore.model.SavedFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The files in which a node saves what an operator's override drops. Its methods block, and any thread may call them. */
public interface SavedFiles {
    /** One line, with {@code json} under {@code field}. The command {@code import} reads those whose field is "document". */
    @SuppressWarnings("ArrayRecordComponent")
    record Line(Position position, String field, byte[] json) {}

    interface LineSink {
        void acceptLines(List<Line> lines) throws IOException;
    }

    interface LineSource {
        void emitLines(LineSink sink) throws IOException;
    }

    /**
     * Appends {@code lines} to the file {@code name}, durably. It creates no empty file.
     *
     * @param isPending whether no override has needed the file yet
     */
    void appendLines(String name, boolean isPending, List<Line> lines) throws IOException;

    /** Creates the pending file {@code name} with all lines of {@code source}, durably. A failure or a crash leaves no file. */
    void writePendingFile(String name, LineSource source) throws IOException;

    /** Returns whether the file {@code name} exists, pending or permanent. */
    boolean hasFile(String name);

    /** Makes the pending files permanent, each under the name that {@code renamer} returns for its pending name. */
    void keepPendingFiles(UnaryOperator<String> renamer) throws IOException;

    /** Deletes the pending files whose names match {@code nameFilter}. */
    void deletePendingFiles(Predicate<String> nameFilter) throws IOException;

    /** Returns the permanent files. */
    List<SavedFile> listFiles() throws IOException;
}
