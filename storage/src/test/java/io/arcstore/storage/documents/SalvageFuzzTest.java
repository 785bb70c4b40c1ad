package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.DocumentChange;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.integrity.TableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writes, imports, restarts and damage, with salvages running beside them. The system properties {@code
 * salvage.firstSeed} and {@code salvage.seedCount} select other histories. Thread schedules are not repeatable.
 */
class SalvageFuzzTest {
    private static final int ROOT_COUNT = 12;
    private static final int CHILD_COUNT = 1500;
    private static final int STEP_COUNT = 120;

    @TempDir
    Path directory;

    private SplittableRandom random;
    private ModelledStore store;
    private boolean keepsParity;

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("salvage.firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("salvage.seedCount", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void everyAnswerIsRightOrDamagedAndARepairOfTheMarksRestoresEverything(int seed) throws IOException {
        runHistory(seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void restorationsFromParityBesideSalvagesGiveNoWrongAnswer(int seed) throws IOException {
        keepsParity = true;
        runHistory(seed);
    }

    private void runHistory(int seed) throws IOException {
        random = new SplittableRandom(seed);
        store = new ModelledStore(directory);
        try (var _ = store) {
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
                store.assertRightOrDamaged(drawKeyPrefix(), drawInterval(), random.nextBoolean());
            }
            store.verifyFiles();
            store.countLostDocuments();
            store.repairMarks();
            assertThat(store.verifyFiles()).isZero();
            store.assertComplete();
        }
    }

    private void runStep() throws IOException {
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> store.flushStore();
            case 4, 5 ->
                damageOneFile(
                        store.listTables(false).stream().map(TableFile::path).toList());
            case 6 -> {
                store.flushStore();
                store.close();
                damageOneFile(DurableFiles.listFiles(directory, "{*.sst,MANIFEST-*,CURRENT,IDENTITY,OPTIONS-*}"));
                store.restartStore();
            }
            case 7 -> {
                store.verifyFiles();
                store.countLostDocuments();
            }
            case 8 -> store.repairMarks();
            case 9 -> {
                int keyPrefix = drawKeyPrefix();
                store.importDocuments(
                        keyPrefix,
                        drawRun().stream()
                                .map(position -> store.createPut(keyPrefix, position, 100))
                                .toList());
            }
            default -> store.writeChanges(drawChanges());
        }
    }

    private List<DocumentChange> drawChanges() {
        List<DocumentChange> changes = new ArrayList<>();
        int keyPrefix = drawKeyPrefix();
        switch (random.nextInt(10)) {
            case 0 -> changes.add(new DeleteInterval(keyPrefix, keyPrefix, drawInterval()));
            case 1 -> drawRun().forEach(position -> changes.add(new DeleteDocument(keyPrefix, keyPrefix, position)));
            case 2, 3, 4 -> {
                for (int count = random.nextInt(600); count > 0; count--) {
                    changes.add(
                            random.nextBoolean()
                                    ? store.createPut(keyPrefix, drawPosition(), 200)
                                    : new DeleteDocument(keyPrefix, keyPrefix, drawPosition()));
                }
            }
            default ->
                drawRun().forEach(position -> changes.add(store.createPut(keyPrefix, position, random.nextInt(300))));
        }
        return changes;
    }

    private void damageOneFile(List<Path> files) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        Path file = files.get(random.nextInt(files.size()));
        if (file.toString().endsWith(TableFile.SUFFIX) && !keepsParity) {
            store.emptySidecar(file);
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            long size = Math.max(1, channel.size());
            long offset =
                    random.nextInt(4) == 0 ? size - 1 - random.nextLong(Math.min(size, 3000)) : random.nextLong(size);
            switch (random.nextInt(10)) {
                case 0 -> channel.truncate(offset);
                case 1 -> channel.write(ByteBuffer.allocate((int) Math.min(size - offset, 100_000)), offset);
                case 2 -> Files.delete(file);
                default -> {
                    ByteBuffer value = ByteBuffer.allocate(1);
                    channel.read(value, offset);
                    channel.write(
                            value.put(0, (byte) (value.get(0) ^ (1 << random.nextInt(8))))
                                    .clear(),
                            offset);
                }
            }
        } catch (NoSuchFileException _) {
            // A compaction or a salvage has removed the file.
        }
    }

    /** Key prefix 1 stays empty, so that some blocks span a whole key prefix. */
    private int drawKeyPrefix() {
        return random.nextInt(4) == 0 ? 2 : 0;
    }

    private Position drawPosition() {
        return ModelledStore.encodeChild(random.nextInt(ROOT_COUNT), random.nextInt(CHILD_COUNT));
    }

    private List<Position> drawRun() {
        int root = random.nextInt(ROOT_COUNT);
        return IntStream.range(random.nextInt(CHILD_COUNT / 2), CHILD_COUNT - random.nextInt(CHILD_COUNT / 2))
                .mapToObj(child -> ModelledStore.encodeChild(root, child))
                .toList();
    }

    private Interval drawInterval() {
        Position first = drawPosition();
        Position second = drawPosition();
        return new Interval(
                Position.min(first, second), Position.max(first, second).getSuccessor());
    }
}
