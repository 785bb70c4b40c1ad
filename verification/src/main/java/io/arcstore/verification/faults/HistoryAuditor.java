package io.arcstore.verification.faults;

import io.arcstore.verification.history.HistoryChecker;
import io.arcstore.verification.history.HistoryFile;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.history.search.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Checks the history of each root twice: when it is retired, so that a violation is reported near its cause, and after
 * a complete read at the end of the run, which shows what later faults lost or restored.
 */
final class HistoryAuditor implements AutoCloseable {
    private final RecordingClient client;
    private final Path outputDirectory;
    private final Findings findings;
    private final Queue<RootHistory> roots = new ConcurrentLinkedQueue<>();
    private final Set<String> failedRoots = ConcurrentHashMap.newKeySet();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();

    HistoryAuditor(RecordingClient client, Path outputDirectory, Findings findings) {
        this.client = client;
        this.outputDirectory = outputDirectory;
        this.findings = findings;
    }

    /** Includes {@code root} in the final read and check only. */
    void addRoot(RootHistory root) {
        roots.add(root);
    }

    List<RootHistory> listRoots() {
        return List.copyOf(roots);
    }

    void retireRoot(RootHistory root) {
        addRoot(root);
        executor.execute(() -> checkRoot(root));
    }

    void readAllRoots() {
        roots.parallelStream().forEach(root -> {
            client.readAllDocuments(root);
            findings.addEvidence(Promise.DURABILITY, 1);
        });
    }

    void checkAllRoots() {
        executor.close();
        findings.addEvidence(
                Promise.HISTORY,
                roots.parallelStream().mapToLong(this::checkRoot).sum());
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Returns the number of operations that were proven linearizable. An inconclusive search counts as a violation. */
    private long checkRoot(RootHistory root) {
        if (failedRoots.contains(root.getCoordinate())) {
            return 0;
        }
        List<Operation> operations = root.getRecorder().getOperations();
        CheckResult result = HistoryChecker.checkHistory(operations);
        if (result.isLinearizable()) {
            return operations.size();
        }
        failedRoots.add(root.getCoordinate());
        Path file = outputDirectory.resolve(root.getCoordinate().replace('/', '-') + ".jsonl");
        findings.addViolation(Promise.HISTORY, result.verdict() + " for " + file + "\n" + result.explanation());
        try {
            HistoryFile.saveHistory(file, operations);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return 0;
    }
}
