package io.arcstore.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PositionCodecTest extends ModelArbitraries {
    private static final Comparator<String> NUMERIC_ORDER =
            Comparator.<String, BigInteger>comparing(BigInteger::new).thenComparingInt(String::length);

    @Test
    void oversizedPositionIsRefusedBeforeItsSegmentsAreDecoded() {
        byte[] bytes = new byte[1_000_000];
        Arrays.fill(bytes, (byte) 1);

        assertThatThrownBy(() -> PositionCodec.decode(new Position(bytes)))
                .hasMessageContaining("position has 1000000 bytes; the limit is " + Position.MAX_BYTES);
    }

    @Test
    void encodingOfStoredKeysNeverChanges() {
        assertThat(encodePath("users/8812/orders/042"))
                .hasToString("d682c4369a5f8b63" + "20757365727300" + "053838313200" + "206f726465727300" + "03343201");
    }

    @Property
    void encodingRoundTripsInsideTheDocumentSpace(@ForAll("coordinates") Coordinate coordinate) {
        Position position = encodePath(coordinate.toString());

        assertThat(PositionCodec.decode(position)).isEqualTo(coordinate);
        assertThat(PositionCodec.decodePath(position)).isEqualTo(coordinate.toString());
        assertThat(PositionCodec.decodeLastSegment(position))
                .isEqualTo(coordinate.segments().get(coordinate.segments().size() - 1));
        assertThat(Interval.ALL.contains(position)).isTrue();
        assertThat(Arc.CONTROLLER_EXTENT.contains(position)).isFalse();
    }

    @Property(tries = 5000)
    void positionsOfARootFollowSegmentOrder(
            @ForAll("coordinates") Coordinate first, @ForAll("coordinates") Coordinate second) {
        int expected = Arrays.compare(
                first.segments().toArray(String[]::new),
                second.segments().toArray(String[]::new),
                PositionCodecTest::compareSegments);

        int actual = encodePath("users/1/" + first).compareTo(encodePath("users/1/" + second));

        assertThat(Integer.signum(actual)).isEqualTo(Integer.signum(expected));
    }

    @Property(tries = 5000)
    void subtreeIntervalHoldsExactlyTheSubtree(
            @ForAll("segments") String child, @ForAll("coordinates") Coordinate other) {
        Position parent = encodePath("users/1/" + child);
        Position position = encodePath("users/1/" + other);
        boolean isInSubtree = other.segments().get(0).equals(child);
        boolean isDeeper = other.segments().size() > 1;

        assertThat(Interval.ofSubtree(parent).contains(position)).isEqualTo(isInSubtree);
        assertThat(Interval.ofDescendants(parent).contains(position)).isEqualTo(isInSubtree && isDeeper);
        assertThat(Interval.ofDocument(parent).contains(position)).isEqualTo(isInSubtree && !isDeeper);
    }

    @Property
    void hashDependsOnExactlyTheRootSegments(
            @ForAll("coordinates") Coordinate parent, @ForAll @IntRange(min = 1, max = 5) int depth) {
        RootDepths depths =
                new RootDepths(List.of(new RootDepths.Rule(parent.segments().get(0), depth)));

        long parentHash = PositionCodec.encode(parent, depths).getRootHash();
        long childHash = PositionCodec.encode(parent.resolve("child"), depths).getRootHash();

        assertThat(parentHash == childHash).isEqualTo(parent.segments().size() >= depth);
    }

    @Property
    void truncationYieldsThePositionOfTheAncestor(
            @ForAll("coordinates") Coordinate coordinate, @ForAll @IntRange(min = 2, max = 5) int segmentCount) {
        assertThat(PositionCodec.truncate(encodePath(coordinate.toString()), segmentCount))
                .isEqualTo(encodePath(coordinate.getPrefix(segmentCount).toString()));
    }

    @Property(tries = 20_000)
    void mutatedSegmentsAreRefusedOrAreTheOnlyEncodingOfTheirCoordinate(
            @ForAll("coordinates") Coordinate coordinate, @ForAll @IntRange(max = 100) int offset, @ForAll byte value) {
        byte[] bytes = encodePath(coordinate.toString()).bytes();
        bytes[Position.HASH_BYTES + offset % (bytes.length - Position.HASH_BYTES)] = value;

        Coordinate decoded;
        try {
            decoded = PositionCodec.decode(new Position(bytes));
        } catch (ArcstoreException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.INVALID_COORDINATE);
            return;
        }

        assertThat(encodePath(decoded.toString()).bytes())
                .hasSameSizeAs(bytes)
                .endsWith(Arrays.copyOfRange(bytes, Position.HASH_BYTES, bytes.length));
    }

    private static int compareSegments(String first, String second) {
        boolean isFirstNumeric = first.matches("[0-9]{1,20}");
        if (isFirstNumeric != second.matches("[0-9]{1,20}")) {
            return isFirstNumeric ? -1 : 1;
        }
        return isFirstNumeric
                ? NUMERIC_ORDER.compare(first, second)
                : Arrays.compareUnsigned(first.getBytes(UTF_8), second.getBytes(UTF_8));
    }
}
