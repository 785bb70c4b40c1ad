package io.arcstore.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.arcstore.cli.console.ByteSize;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.MemoryBudget;
import java.lang.management.ManagementFactory;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Validates the value of {@code --memory}, in the form that the launcher turns into a heap size. */
final class MemorySize implements ITypeConverter<String> {
    private static final long MIN_MEBIBYTES = MemoryBudget.MIN_PROCESS_BYTES >> 20;
    private static final long MAX_DEFAULT_MEBIBYTES = 4096;

    /** Returns the memory of each of {@code nodeCount} nodes that share half of this machine. */
    static String computeDefault(int nodeCount) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((machineBytes >> 20) / 2 / nodeCount, MIN_MEBIBYTES, MAX_DEFAULT_MEBIBYTES) + "m";
    }

    /** Returns the heap of this process, and refuses one that was made too small without {@code --memory}. */
    static long requireHeapBytes() {
        long heapBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxHeapSize")
                .getValue());
        if (heapBytes < MemoryBudget.MIN_HEAP_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the heap is " + (heapBytes >> 20) + " MiB; a node needs at least "
                            + (MemoryBudget.MIN_HEAP_BYTES >> 20) + " MiB, so pass --memory " + MIN_MEBIBYTES
                            + "m or more, and no smaller -Xmx");
        }
        return heapBytes;
    }

    @Override
    public String convert(String text) {
        if (!text.matches("[1-9][0-9]*[mMgG]") || new ByteSize().convert(text) < MIN_MEBIBYTES << 20) {
            throw new TypeConversionException("'" + text + "' is not a size of at least " + MIN_MEBIBYTES
                    + "m, such as 768m or 8g; with less, requests within the documented limits would not fit");
        }
        return text;
    }
}
