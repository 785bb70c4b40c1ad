package io.arcstore.verification.faults;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data directory of a node whose process is stopped. */
final class DiskFaults {
    private DiskFaults() {}

    static boolean hasCopy(Path dataDirectory) {
        return Files.exists(getCopyDirectory(dataDirectory));
    }

    static void saveCopy(Path dataDirectory) {
        replaceDirectory(dataDirectory, getCopyDirectory(dataDirectory));
    }

    static void restoreCopy(Path dataDirectory) {
        replaceDirectory(getCopyDirectory(dataDirectory), dataDirectory);
    }

    static void deleteCopy(Path dataDirectory) {
        deletePath(getCopyDirectory(dataDirectory));
    }

    static void deletePath(Path path) {
        CommandResult.runChecked("rm", "-rf", "--", path.toString());
    }

    /** Keeps {@code directory} itself, which can be a mount point. */
    static void clearDirectory(Path directory) {
        if (Files.exists(directory)) {
            CommandResult.runChecked("find", directory.toString(), "-mindepth", "1", "-delete");
        }
    }

    /** Flips bits in, truncates or deletes one file of the stores, and returns what it did. */
    static String corruptFile(Path dataDirectory, RandomGenerator random) {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            List<Path> files = paths.filter(DiskFaults::holdsData).sorted().toList();
            Path file = files.get(random.nextInt(files.size()));
            byte[] content = Files.readAllBytes(file);
            int usedLength = content.length;
            while (usedLength > 1 && content[usedLength - 1] == 0) { // Log segments are preallocated with zeros.
                usedLength--;
            }
            int offset = random.nextInt(usedLength);
            return switch (random.nextInt(4)) {
                case 0 -> {
                    Files.delete(file);
                    yield "deleted " + file;
                }
                case 1 -> {
                    Files.write(file, Arrays.copyOf(content, offset));
                    yield "truncated " + file + " at offset " + offset;
                }
                default -> {
                    content[offset] ^= (byte) random.nextInt(1, 256);
                    Files.write(file, content);
                    yield "changed " + file + " at offset " + offset;
                }
            };
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Excludes the files that RocksDB writes only for diagnosis. */
    private static boolean holdsData(Path path) {
        File file = path.toFile();
        return file.isFile() && file.length() > 0 && !file.getName().matches("(LOG|OPTIONS|.*\\.jsonl).*");
    }

    private static Path getCopyDirectory(Path dataDirectory) {
        return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".copy");
    }

    private static void replaceDirectory(Path source, Path target) {
        clearDirectory(target);
        CommandResult.runChecked("cp", "-aT", "--", source.toString(), target.toString());
    }
}
