package io.arcstore.verification.faults;

import io.arcstore.cli.backup.BackupDirectory;
import io.arcstore.cli.backup.PartFormat;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs {@code arcstore backup} under load, and checks that it has the part of each transfer in a {@link Ledger} root whole or not at all. */
record BackupCheck(ClusterProcesses processes, Workload workload, Findings findings) {
    /** Takes backups, which may fail, while {@code faults} runs. */
    void checkBackupsDuring(Runnable faults) {
        AtomicBoolean isComplete = new AtomicBoolean();
        CompletableFuture<Void> backups = workload.startThread(() -> {
            while (!isComplete.get()) {
                tryBackup(false);
            }
        });
        try {
            faults.run();
        } finally {
            isComplete.set(true);
            backups.join();
        }
    }

    /** The cluster has recovered, so a backup must succeed. With {@code isDrained}, all its nodes are drained. */
    void checkBackup(boolean isDrained) {
        Waits.waitUntilEmpty("a successful backup", () -> {
            CommandResult result = tryBackup(isDrained);
            return result.isSuccess() ? List.of() : List.of(result.toString());
        });
    }

    private CommandResult tryBackup(boolean isDrained) {
        Ledger ledger = workload.getLedger();
        boolean hasTransfers = ledger.hasTransfers();
        try {
            Path directory = Files.createTempDirectory(processes.getDirectory().getParent(), "backup");
            CommandResult result = processes.runLauncher("backup", directory.toString());
            findings.incrementCount(result.isSuccess() ? "backups completed" : "backups failed");
            if (result.isSuccess() && hasTransfers) {
                Map<String, Long> amounts = loadAmounts(new BackupDirectory(directory), ledger);
                if (amounts.isEmpty()) {
                    findings.addViolation(Promise.ATOMICITY, "a backup has no document of the ledger");
                }
                ledger.checkAmounts(isDrained ? "a backup during a drain" : "a backup", amounts, isDrained);
            }
            DiskFaults.deletePath(directory);
            return result;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Map<String, Long> loadAmounts(BackupDirectory backup, Ledger ledger) throws IOException {
        Map<String, Long> amounts = new HashMap<>();
        int partCount = backup.verifyBackup(1).partCount();
        for (int index = 0; index < partCount; index++) {
            try (DataInputStream input = PartFormat.openInput(backup.getPartFile(index))) {
                for (StoredDocument document = PartFormat.readDocument(input, RootDepths.DEFAULT);
                        document != null;
                        document = PartFormat.readDocument(input, RootDepths.DEFAULT)) {
                    String coordinate = PositionCodec.decodePath(document.position());
                    if (ledger.hasDocument(coordinate)) {
                        amounts.put(coordinate, Ledger.parseAmount(document.json()));
                    }
                }
            }
        }
        return amounts;
    }
}
