package io.arcstore.storage.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryTrainerTest {
    /** The collectors of nodes. G1, which the tests use, pins an array instead of waiting. */
    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseSerialGC", "-XX:+UseZGC"})
    void garbageCollectionsCompleteDuringATraining(String collector, @TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        collector,
                        "-Xmx256m",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        TrainingProcess.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("collections within the native call: " + TrainingProcess.COLLECTION_COUNT);
        assertThat(process.waitFor()).isZero();
    }

    static final class TrainingProcess {
        /** The first ones can precede the critical section. */
        static final int COLLECTION_COUNT = 5;

        public static void main(String[] arguments) {
            Random random = new Random(1);
            List<byte[]> samples = Stream.generate(
                            () -> random.ints(200, 0, 5000).toArray())
                    .map(numbers -> Arrays.toString(numbers).getBytes(UTF_8))
                    .limit(15_000)
                    .toList();
            Thread trainer = Thread.ofPlatform().daemon().start(() -> DictionaryTrainer.trainOffHeap(samples));
            while (trainer.isAlive() && !isInNativeTraining(trainer)) {
                Thread.onSpinWait();
            }
            int collectionCount = 0;
            while (collectionCount < COLLECTION_COUNT) {
                WeakReference<Object> garbage = new WeakReference<>(new Object());
                System.gc();
                if (!garbage.refersTo(null) || !isInNativeTraining(trainer)) {
                    break;
                }
                collectionCount++;
            }
            System.out.println("collections within the native call: " + collectionCount);
        }

        private static boolean isInNativeTraining(Thread thread) {
            return Arrays.stream(thread.getStackTrace())
                    .anyMatch(frame ->
                            frame.isNativeMethod() && frame.getMethodName().startsWith("trainFromBuffer"));
        }
    }
}
