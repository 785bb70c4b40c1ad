package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class CoordinateTest extends ModelArbitraries {
    @Property
    void textFormRoundTripsWithOrWithoutOuterSlashes(@ForAll("coordinates") Coordinate coordinate) {
        assertThat(Coordinate.parse(coordinate.toString())).isEqualTo(coordinate);
        assertThat(Coordinate.parse("/" + coordinate + "/")).isEqualTo(coordinate);
    }

    @Property
    void resolveAppendsSegments(@ForAll("coordinates") Coordinate parent, @ForAll("coordinates") Coordinate suffix) {
        Coordinate resolved = parent.resolve(suffix.toString());

        assertThat(resolved).hasToString(parent + "/" + suffix);
        assertThat(resolved.getPrefix(parent.segments().size())).isEqualTo(parent);
    }

    @Property(tries = 5000)
    void anyTextIsRefusedWithAPrintableMessageOrSurvivesEncoding(
            @ForAll @StringLength(max = 6) @Chars({'a', '0', '/', '.', ' ', '\0', '\n', 0x85, 0xD83D, 0xDE00})
                    String path) {
        Coordinate coordinate;
        try {
            coordinate = Coordinate.parse(path);
        } catch (ArcstoreException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.INVALID_COORDINATE);
            assertThat(exception.getMessage()).doesNotContainPattern("[\\p{Cc}\\p{Cs}]");
            return;
        }
        assertThat(PositionCodec.decode(encodePath(path))).isEqualTo(coordinate);
    }

    @Test
    void oversizedPathIsRefusedWithoutAnObjectPerSegment() {
        String path = "a/".repeat(1_000_000) + "a";
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertRefused(path, "has 2000001 bytes");
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertRefused(path, "has 2000001 bytes");

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(5L * path.length());
    }

    @Test
    void refusalNamesTheCause() {
        assertRefused("", "empty segment");
        assertRefused("a//b", "empty segment");
        assertRefused("a/..", "reserved segment '..'");
        assertRefused("a/\0", "control character U+0000");
        assertRefused("a/\uD83D", "unpaired surrogate U+D83D");
        assertThatThrownBy(() -> new Coordinate(List.of("a/b"))).hasMessageContaining("slash inside a segment");
    }

    @Test
    void limitsCountSegmentsAndUtf8Bytes() {
        String deepest = String.join("/", Collections.nCopies(Limits.MAX_COORDINATE_SEGMENTS, "a"));
        String longest = "€/" + "😀".repeat(254) + "éé";

        assertThat(Coordinate.parse(deepest)).hasToString(deepest);
        assertThat(Coordinate.parse(longest)).hasToString(longest);
        assertRefused(deepest + "/a", "33 segments");
        assertRefused(longest + "a", "1025 bytes");
    }

    private static void assertRefused(String path, String expectedMessage) {
        assertThatThrownBy(() -> Coordinate.parse(path))
                .isInstanceOf(ArcstoreException.class)
                .hasMessageContaining(expectedMessage);
    }
}
