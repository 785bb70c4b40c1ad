package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.arcstore.model.Limits;
import java.lang.management.ManagementFactory;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The largest documents of the costliest shapes. A quadratic algorithm would exceed the timeout many times over. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JsonCostTest {
    private static final long CLASS_LOADING_BYTES = 1 << 20;

    static Stream<Named<byte[]>> createDocuments() {
        return Stream.of(
                Named.of("20 levels", createObject(index -> "\"" + index + "\":" + nestObjects("a", 20))),
                Named.of("128 levels", createObject(index -> "\"" + index + "\":" + nestObjects("", 127))),
                Named.of("short names", createObject(index -> "\"" + Integer.toString(index, 36) + "\":0")),
                Named.of("one repeated name", createObject(index -> "\"\":0")),
                Named.of("one repeated object", createObject(index -> "\"\":" + nestObjects("", 127))),
                Named.of("equal hash codes", createObject(index -> "\"" + createCollidingName(index) + "\":0")),
                Named.of("common prefix", createObject(index -> "\"" + "n".repeat(2_000) + index + "\":0")),
                Named.of("one escaped name", createObject(index -> "\"\\u20ac" + "n".repeat(4_000_000) + "\":0")),
                Named.of("arrays", createObject(index -> "\"" + index + "\":" + "[".repeat(127) + "]".repeat(127))));
    }

    @ParameterizedTest
    @MethodSource("createDocuments")
    void mergeAllocatesNoMoreThanItsStatedBound(byte[] document) {
        byte[] small = "{\"0\":{\"x\":1}}".getBytes(UTF_8);
        for (byte[][] arguments : new byte[][][] {{document, document}, {document, small}, {small, document}}) {
            assertThat(measureAllocatedBytes(() -> JsonDocuments.applyMergePatch(arguments[0], arguments[1])))
                    .isLessThan(JsonDocuments.getMaxMergeAllocationBytes(arguments[0].length, arguments[1].length)
                            + CLASS_LOADING_BYTES);
        }
    }

    @ParameterizedTest
    @MethodSource("createDocuments")
    void validationAllocatesNoMoreThanItsStatedBound(byte[] document) {
        JsonDocuments.validate("{\"warm-up\":1}".getBytes(UTF_8));
        assertThat(measureAllocatedBytes(() -> JsonDocuments.validate(document)))
                .isLessThan(JsonDocuments.getMaxValidationAllocationBytes(document.length) + CLASS_LOADING_BYTES);
    }

    private static long measureAllocatedBytes(Runnable task) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static byte[] createObject(IntFunction<String> memberFactory) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int index = 0; ; index++) {
            String member = memberFactory.apply(index);
            if (object.length() + member.length() >= Limits.MAX_DOCUMENT_BYTES) {
                return object.toString().getBytes(UTF_8);
            }
            object.add(member);
        }
    }

    private static String nestObjects(String name, int depth) {
        return ("{\"" + name + "\":").repeat(depth - 1) + "{}" + "}".repeat(depth - 1);
    }

    private static String createCollidingName(int index) {
        return Integer.toBinaryString(index | (1 << 17)).replace("0", "Aa").replace("1", "BB");
    }
}
