package io.arcstore.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.arcstore.cli.console.ByteSize;
import java.lang.management.ManagementFactory;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Validates the value of {@code --memory}, in the form that the launcher turns into a heap size. */
final class MemorySize implements ITypeConverter<String> {
    private static final long MIN_MEBIBYTES = 256;
    private static final long MAX_DEFAULT_MEBIBYTES = 4096;

    /** Returns the memory of each of {@code nodeCount} nodes that share half of this machine. */
    static String computeDefault(int nodeCount) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((machineBytes >> 20) / 2 / nodeCount, MIN_MEBIBYTES, MAX_DEFAULT_MEBIBYTES) + "m";
    }

    @Override
    public String convert(String text) {
        if (!text.matches("[1-9][0-9]*[mMgG]") || new ByteSize().convert(text) < MIN_MEBIBYTES << 20) {
            throw new TypeConversionException(
                    "'" + text + "' is not a size of at least " + MIN_MEBIBYTES + "m, such as 512m or 8g");
        }
        return text;
    }
}
