package io.arcstore.server.restore;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link RestoreTask} on the documents of its source, which one thread adds root by root.
 *
 * <p>With a prefix, a root that fits one write is replaced by one: a delete of its subtree if the restore is exact, and a put of each document.
 * That write depends on nothing that was read, so it is serializable with all others. Only a root without any difference is skipped. A larger
 * root gets just its differences, so that it is never empty, in as few writes as possible. Without a prefix, writes are small.
 */
public final class RangeRestorer {
    private static final int BULK_BATCH_BYTES = 512 << 10;

    private final RestoreMapping mapping;
    private final LiveDocuments liveDocuments;
    private final RestoreWriter writer;

    /** The one write that would replace the current root, and its documents. Both are empty while {@link #isStreaming}. */
    private final Batch replacement;

    private final List<StoredDocument> bufferedDocuments = new ArrayList<>();

    /** The unsent differences of the current root. */
    private final Batch differences;

    private @Nullable Position scope;
    private boolean isStreaming;
    private boolean hasDroppedDifferences;
    private long jsonBytes;
    private long createdCount;
    private long replacedCount;
    private long unchangedCount;
    private long deletedCount;

    /** Starts a write, and may block until it fits a limit of the writes in flight. */
    @FunctionalInterface
    public interface BatchSender {
        CompletableFuture<Long> sendBatch(List<Operation> operations);
    }

    /** {@code exporter} continues an export of the whole cluster at a cursor. {@code sender} is used only in the phase WRITE. */
    public RangeRestorer(
            RestoreTask task,
            RootDepths rootDepths,
            Function<String, CompletableFuture<ExportPage>> exporter,
            BatchSender sender) {
        this.mapping = new RestoreMapping(task.selection(), rootDepths);
        this.liveDocuments = new LiveDocuments(
                exporter,
                mapping.isCompared(task.phase())
                        ? mapping.mapInterval(task.interval())
                        : new Interval(Position.MIN, Position.MIN),
                mapping::isInTarget);
        this.writer = new RestoreWriter(
                task.phase() == RestoreTask.Phase.WRITE ? sender : _ -> CompletableFuture.completedFuture(0L));
        int maxOperationCount = Limits.getMaxOperationCount(task.restoreId() != RestoreRun.NO_ID);
        this.replacement = new Batch(maxOperationCount, Limits.MAX_BATCH_BYTES);
        this.differences = mapping.hasPrefix()
                ? new Batch(maxOperationCount, Limits.MAX_BATCH_BYTES)
                : new Batch(Limits.MAX_BATCH_OPERATIONS, BULK_BATCH_BYTES);
    }

    /** Ignores a document outside the prefix. With a prefix or a comparison, the documents must come in the order of their positions. */
    public void addDocument(StoredDocument source) {
        if (!mapping.isSelected(source.position())) {
            return;
        }
        StoredDocument document = mapping.mapDocument(source);
        jsonBytes += document.json().length;
        if (scope == null || !document.position().startsWith(scope)) {
            finishRoot();
            Position nextScope = mapping.findScope(document.position());
            finishLiveRoots(nextScope);
            startRoot(nextScope);
        }
        if (!isStreaming && replacement.tryAdd(Batch.createPut(document), document.position())) {
            bufferedDocuments.add(document);
            return;
        }
        if (!isStreaming) {
            isStreaming = true;
            replacement.takeOperations();
            compareBufferedDocuments();
        }
        compareDocument(document);
    }

    /** Returns once all writes are acknowledged. */
    public RestoreCounts finishRange() {
        finishRoot();
        finishLiveRoots(Position.MAX);
        writer.awaitWrites();
        return getCounts();
    }

    /** Only the thread of the task may call it. */
    public RestoreCounts getCounts() {
        return new RestoreCounts(jsonBytes, createdCount, replacedCount, unchangedCount, deletedCount, 0, List.of())
                .add(writer.getCounts());
    }

    private void startRoot(Position nextScope) {
        scope = nextScope;
        isStreaming = !mapping.hasPrefix();
        hasDroppedDifferences = false;
        if (mapping.isExact()) {
            replacement.tryAdd(mapping.createScopeDelete(nextScope), nextScope);
        }
    }

    private void finishRoot() {
        if (scope == null) {
            return;
        }
        compareBufferedDocuments();
        passLiveDocuments(scope.getSubtreeEnd());
        List<Operation> wholeRoot = replacement.takeOperations();
        if (!differences.isEmpty()) {
            List<Operation> changes = differences.takeOperations();
            if (isStreaming) {
                writeDifferences(changes);
                if (mapping.hasPrefix()) {
                    writer.addNonAtomicRoot(scope);
                }
            } else {
                writer.replaceRoot(scope, wholeRoot, hasDroppedDifferences ? wholeRoot : changes);
            }
        }
        scope = null;
    }

    /** Passes the roots before {@code end} that only the cluster has. */
    private void finishLiveRoots(Position end) {
        if (mapping.isExact()) {
            for (var live = liveDocuments.peekBefore(end); live != null; live = liveDocuments.peekBefore(end)) {
                startRoot(mapping.findScope(live.position()));
                finishRoot();
            }
        }
    }

    private void compareBufferedDocuments() {
        bufferedDocuments.forEach(this::compareDocument);
        bufferedDocuments.clear();
    }

    private void compareDocument(StoredDocument document) {
        passLiveDocuments(document.position());
        StoredDocument live = liveDocuments.pollBefore(document.position().getSuccessor());
        if (live != null && live.expiresAt() == document.expiresAt() && Arrays.equals(live.json(), document.json())) {
            unchangedCount++;
            return;
        }
        if (live == null) {
            createdCount++;
        } else {
            replacedCount++;
        }
        addDifference(Batch.createPut(document), document.position());
    }

    /** Passes the documents before {@code end} that only the cluster has. */
    private void passLiveDocuments(Position end) {
        for (var live = liveDocuments.pollBefore(end); live != null; live = liveDocuments.pollBefore(end)) {
            if (mapping.isExact()) {
                deletedCount++;
                addDifference(Operation.delete(PositionCodec.decodePath(live.position())), live.position());
            }
        }
    }

    private void writeDifferences(List<Operation> operations) {
        writer.writeOperations(mapping.hasPrefix() ? scope : null, operations);
    }

    private void addDifference(Operation operation, Position position) {
        if (differences.tryAdd(operation, position)) {
            return;
        }
        if (isStreaming) {
            writeDifferences(differences.takeOperations());
            differences.tryAdd(operation, position);
        } else {
            hasDroppedDifferences = true;
        }
    }
}
