package io.arcstore.verification.simulation.environment;

import io.arcstore.model.SavedFile;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Saved files in memory. Every append is durable. */
public final class SimulatedSavedFiles implements SavedFiles {
    private final Map<String, List<Line>> pendingFiles = new TreeMap<>();
    private final Map<String, List<Line>> permanentFiles = new TreeMap<>();
    private boolean isFailing;
    private int failedWriteCount;
    private long maxAppendBytes;

    @Override
    public void appendLines(String name, boolean isPending, List<Line> lines) throws IOException {
        maxAppendBytes = Math.max(
                maxAppendBytes,
                lines.stream().mapToLong(line -> line.json().length).sum());
        for (Line line : lines) {
            if (isFailing) {
                failedWriteCount++;
                throw new IOException("no space left for " + name);
            }
            (isPending ? pendingFiles : permanentFiles)
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(line);
        }
    }

    @Override
    public void keepPendingFiles(UnaryOperator<String> renamer) {
        pendingFiles.forEach((name, lines) -> permanentFiles.put(renamer.apply(name), lines));
        pendingFiles.clear();
    }

    @Override
    public void deleteFiles(boolean isPending, Predicate<String> nameFilter) {
        (isPending ? pendingFiles : permanentFiles).keySet().removeIf(nameFilter);
    }

    @Override
    public List<SavedFile> listFiles() {
        return permanentFiles.entrySet().stream()
                .map(file -> new SavedFile(file.getKey(), file.getValue().size()))
                .toList();
    }

    public void setFailing(boolean shouldFail) {
        isFailing = shouldFail;
    }

    public int getFailedWriteCount() {
        return failedWriteCount;
    }

    public long getMaxAppendBytes() {
        return maxAppendBytes;
    }

    /** Returns the lines of all permanent files. */
    public List<Line> listLines() {
        return listLines(_ -> true);
    }

    public List<Line> listLines(Predicate<String> nameFilter) {
        return permanentFiles.entrySet().stream()
                .filter(file -> nameFilter.test(file.getKey()))
                .flatMap(file -> file.getValue().stream())
                .toList();
    }
}
