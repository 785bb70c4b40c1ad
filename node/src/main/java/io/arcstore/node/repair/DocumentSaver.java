package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.SavedFiles;
import io.arcstore.storage.api.StoreView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Saves the documents and writes that a salvage is about to drop on this node. */
final class DocumentSaver {
    private static final int MAX_APPEND_BYTES = 1 << 20;
    private static final String DOCUMENT_FILE_PREFIX = "documents-arc";

    private final BufferedStore store;
    private final SavedFiles files;
    private final RequestDeduplicator deduplicator;

    interface FileTask {
        Response run() throws IOException;
    }

    DocumentSaver(BufferedStore store, SavedFiles files, Scheduler scheduler) {
        this.store = store;
        this.files = files;
        this.deduplicator = new RequestDeduplicator(scheduler);
    }

    /** Saves what the store holds: in a replica of any age, in a retained range, under a mark, or in a damaged table. */
    void saveIntervals(RepairRequest.SaveIntervals request, Consumer<Response> responder) {
        deduplicator.runOnce(
                request,
                responder,
                callback -> store.readSnapshot(
                        view -> runFileTask(() -> visitDocuments(
                                view,
                                request,
                                lines -> files.appendLines(getFileName(request), /* isPending= */ false, lines))),
                        callback));
    }

    /** Saves the affected mutations of the reader from {@code readerFactory}, and then answers with its outcomes. */
    void saveMutations(
            RepairRequest.PrepareReplay request,
            Supplier<UnappliedLogReader> readerFactory,
            Consumer<Response> responder) {
        deduplicator.runOnce(request, responder, callback -> {
            UnappliedLogReader reader = readerFactory.get();
            MutationSaver saver = new MutationSaver(
                    files,
                    request.arcId(),
                    request.fileId(),
                    MutationSaver.Source.OWN_LOG,
                    reader.getExtents(),
                    /* isPending= */ false);
            saveChunks(saver, reader.getAffectedMutations(), reader, callback);
        });
    }

    /** Saves all documents of {@code arc} and then the mutations of {@code reader}. A failure leaves no file, so it can be repeated. */
    void saveReplica(Arc arc, long fileId, UnappliedLogReader reader, Consumer<Response> callback) {
        MutationSaver.Source source = MutationSaver.Source.FORKED_REPLICA;
        RepairRequest.SaveIntervals request = new RepairRequest.SaveIntervals(
                arc.id(),
                fileId,
                arc.extent().getKeyPrefix(),
                List.of(arc.extent().interval()));
        String name = getFileName(request) + source.nameSuffix;
        MutationSaver saver =
                new MutationSaver(files, arc.id(), fileId, source, reader.getExtents(), /* isPending= */ false);
        Consumer<Response> onComplete = response -> {
            if (response instanceof Response.ErrorResponse) {
                var _ = runFileTask(() -> {
                    files.deleteFiles(
                            /* isPending= */ false, other -> other.endsWith(name.substring(name.indexOf('-'))));
                    return response;
                });
            }
            callback.accept(response);
        };
        store.readSnapshot(
                view -> runFileTask(() ->
                        visitDocuments(view, request, lines -> files.appendLines(name, /* isPending= */ false, lines))),
                response -> {
                    if (response instanceof Response.ErrorResponse) {
                        onComplete.accept(response);
                    } else {
                        saveChunks(saver, reader.getAffectedMutations(), reader, onComplete);
                    }
                });
    }

    /** Saves {@code chunk}, and then the spilled mutations of {@code reader}. Only the event loop may read those. */
    private void saveChunks(
            MutationSaver saver, List<LoggedMutation> chunk, UnappliedLogReader reader, Consumer<Response> callback) {
        store.computeOffLoop(
                () -> runFileTask(() -> {
                    saver.saveEarlierMutations(chunk);
                    return new RepairResponse.OutcomeList(reader.getLogs());
                }),
                response -> {
                    SpilledMutations spilled = reader.getSpilledMutations();
                    if (response instanceof Response.ErrorResponse || spilled.isEmpty()) {
                        callback.accept(response);
                        return;
                    }
                    List<LoggedMutation> earlierChunk = spilled.removeLastChunk(MAX_APPEND_BYTES);
                    if (earlierChunk == null) {
                        callback.accept(Response.ErrorResponse.of(
                                ErrorCode.UNAVAILABLE, "a spilled log entry became unreadable before it was saved"));
                    } else {
                        saveChunks(saver, earlierChunk, reader, callback);
                    }
                });
    }

    void listFiles(Consumer<Response> responder) {
        store.computeOffLoop(() -> runFileTask(() -> new RepairResponse.SavedFileList(files.listFiles())), responder);
    }

    static boolean isDocumentFile(String name) {
        return name.startsWith(DOCUMENT_FILE_PREFIX);
    }

    private static String getFileName(RepairRequest.SaveIntervals request) {
        return DOCUMENT_FILE_PREFIX + request.arcId() + "-" + request.fileId();
    }

    private static Response visitDocuments(
            StoreView view, RepairRequest.SaveIntervals request, SavedFiles.LineSink sink) throws IOException {
        List<SavedFiles.Line> lines = new ArrayList<>();
        long byteCount = 0;
        List<Interval> intervals = IntervalSet.copyOf(request.intervals()).toList();
        if (intervals.isEmpty()) {
            return new Response.Done();
        }
        // One cursor serves all intervals, because each new one must search for the ends of the damaged blocks.
        Interval hull =
                new Interval(intervals.getFirst().start(), intervals.getLast().end());
        try (DocumentCursor cursor = view.openCursorIgnoringMarks(request.keyPrefix(), hull)) {
            Position position = cursor.advance();
            for (Interval interval : intervals) {
                if (position != null && position.isBefore(interval.start())) {
                    cursor.skipTo(interval.start());
                    position = cursor.advance();
                }
                for (; position != null && position.isBefore(interval.end()); position = cursor.advance()) {
                    StoredDocument document = cursor.getDocument();
                    lines.add(new SavedFiles.Line(
                            position,
                            "document",
                            document.json(),
                            SavedFiles.Origin.ofDocument(request.arcId(), document.version()),
                            document.expiresAt()));
                    byteCount += document.getByteCount();
                    if (byteCount >= MAX_APPEND_BYTES) {
                        sink.acceptLines(lines);
                        lines.clear();
                        byteCount = 0;
                    }
                }
            }
        }
        sink.acceptLines(lines);
        return new Response.Done();
    }

    static Response runFileTask(FileTask task) {
        try {
            return task.run();
        } catch (IOException | UncheckedIOException | DamagedDataException failure) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "access to the saved files failed: " + failure.getMessage());
        }
    }
}
