package io.arcstore.storage.space;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file without content that keeps disk space from other programs. It is allocated, never written or read. */
public record BallastFile(Path path) {
    public static final String NAME = "ballast";

    /** The manifest and options of RocksDB, a log segment, and the first election of each arc. */
    private static final long BYTES_PER_START = 2 << 20;

    private static final int O_WRONLY = 1;
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle POSIX_FALLOCATE = linkFunction("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    /** Releases as much of the ballast in {@code dataDirectory}, if it has one, as a start of its node lacks. */
    public static void releaseForStart(Path dataDirectory) throws IOException {
        BallastFile ballast = new BallastFile(dataDirectory.resolve(NAME));
        long missingBytes = Math.max(0, BYTES_PER_START - dataDirectory.toFile().getUsableSpace());
        ballast.resizeTo(Math.max(0, ballast.getByteCount() - missingBytes));
        InodeBallast.of(dataDirectory).releaseForStart();
    }

    /** Returns whether a new file of {@code byteCount} fits into {@code dataDirectory}. */
    static boolean canAllocate(Path dataDirectory, long byteCount) throws IOException {
        BallastFile probe = new BallastFile(dataDirectory.resolve(NAME + ".tmp"));
        try {
            probe.resizeTo(byteCount);
            return probe.getByteCount() == byteCount;
        } catch (IOException _) {
            return false;
        } finally {
            Files.deleteIfExists(probe.path);
        }
    }

    long getByteCount() {
        return path.toFile().length();
    }

    /** Truncates or extends the file to {@code byteCount}. It stays shorter if the disk lacks the space. */
    void resizeTo(long byteCount) throws IOException {
        long oldByteCount = getByteCount();
        if (byteCount != oldByteCount) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.truncate(byteCount);
            }
        }
        if (byteCount > oldByteCount) {
            allocateRange(oldByteCount, byteCount - oldByteCount);
        }
    }

    private void allocateRange(long offset, long byteCount) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
            if (descriptor >= 0) {
                int _ = (int) POSIX_FALLOCATE.invokeExact(descriptor, offset, byteCount);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot allocate " + byteCount + " bytes in " + path, failure);
        }
    }

    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
