package io.arcstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.PeerFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CodecTest {
    private static final int SEED_COUNT = 500;

    record Scalar(long value) {}

    record Blobs(List<byte[]> values) {}

    record Boxes(List<Long> longs, @Nullable Integer count, List<@Nullable Double> weights, Boolean flag) {}

    record Unsupported(Map<String, String> map) {}

    sealed interface Tree {
        @Tag(1)
        record Leaf() implements Tree {}

        @Tag(2)
        record Branch(Tree child) implements Tree {}
    }

    sealed interface ExtendedTree {
        @Tag(3)
        record Twig(String name) implements ExtendedTree {}

        sealed interface Group extends ExtendedTree {}

        @Tag(2)
        record RenamedBranch(ExtendedTree child) implements Group {}

        @Tag(1)
        record Leaf() implements Group {}
    }

    enum Colliding {
        @Tag(1)
        FIRST,
        @Tag(1)
        SECOND
    }

    sealed interface Untagged {
        record Variant() implements Untagged {}
    }

    @ParameterizedTest
    @ValueSource(classes = {PeerFrame.class, RequestFrame.class, ResponseFrame.class, Hello.class, Boxes.class})
    <T> void decodingReturnsTheEncodedValue(Class<T> type) {
        Codec<T> codec = Codec.of(type);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            T value = new RandomValues(seed).createValue(type);
            assertThat(codec.decode(codec.encode(value)))
                    .as("seed %d", seed)
                    .usingRecursiveComparison()
                    .isEqualTo(value);
        }
    }

    @Test
    void sharedArraysKeepTheirOffsetsWhileOtherValuesAreEncoded() {
        Codec<Blobs> codec = Codec.of(Blobs.class);
        Random random = new Random(1);
        Blobs blobs = new Blobs(
                Stream.of(5000, 0, 4095, 4096, 70_000, 3, 9000).map(byte[]::new).toList());
        blobs.values().forEach(random::nextBytes);
        ByteBuf expectedFrame = Unpooled.buffer();
        Frames.writeFrame(codec, blobs, expectedFrame);

        GatheringBuffer frame = new GatheringBuffer(512);
        Frames.writeFrame(codec, blobs, frame);
        ByteBuf body = codec.encodeShared(blobs);
        ByteBuf smallBody = codec.encodeShared(new Blobs(List.of(new byte[] {7})));

        assertThat(codec.encode(new Blobs(List.of()))).containsExactly(1);
        assertThat(codec.readWhole(smallBody).values()).containsExactly(new byte[] {7});
        assertThat(frame.getContent()).isEqualTo(expectedFrame);
        assertThat(body).isEqualTo(expectedFrame.skipBytes(Frames.LENGTH_BYTES));
    }

    @Test
    void everyTruncationIsRefused() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            byte[] bytes = Frames.PEER.encode(new RandomValues(seed).createValue(PeerFrame.class));
            for (int length = 0; length < bytes.length; length++) {
                byte[] prefix = Arrays.copyOf(bytes, length);
                assertThatThrownBy(() -> Frames.PEER.decode(prefix)).isInstanceOf(MalformedMessageException.class);
            }
        }
    }

    @Test
    void corruptInputThrowsOnlyMalformedMessageException() {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int seed = 0; seed < 40 * SEED_COUNT; seed++) {
            byte[] bytes = Frames.PEER.encode(new RandomValues(seed).createValue(PeerFrame.class));
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? random.nextInt() : -1);
            }
            Throwable failure = catchThrowable(() -> Frames.PEER.decode(bytes));
            if (failure != null) {
                assertThat(failure).as("seed %d", seed).isInstanceOf(MalformedMessageException.class);
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(SEED_COUNT);
    }

    @ParameterizedTest
    @CsvSource({
        "-1, 00",
        "250, fb",
        "251, fc00fc",
        "65534, fcffff",
        "65535, fd010000",
        "16777215, fe01000000",
        "4294967294, feffffffff",
        "4294967295, ff0000000100000000",
        "-2, ffffffffffffffffff",
        "9223372036854775807, ff8000000000000000"
    })
    void integersHaveAFixedEncoding(long value, String expectedHex) {
        Codec<Scalar> codec = Codec.of(Scalar.class);
        assertThat(codec.encode(new Scalar(value))).asHexString().isEqualToIgnoringCase(expectedHex);
        assertThat(codec.decode(HexFormat.of().parseHex(expectedHex)).value()).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource({
        "fe7fffffff, length is 2147483646",
        "00, length is -1",
        "0201, position has 1 bytes",
        "09000000000000000001, 1 bytes follow"
    })
    void refusalNamesTheCause(String hex, String expectedMessage) {
        assertThatThrownBy(() -> Codec.of(Position.class).decode(HexFormat.of().parseHex(hex)))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void deepNestingIsRefused() {
        Tree tree = new Tree.Leaf();
        for (int depth = 0; depth < WireInput.MAX_SEALED_DEPTH; depth++) {
            tree = new Tree.Branch(tree);
        }
        Codec<Tree> codec = Codec.of(Tree.class);
        byte[] bytes = codec.encode(tree);
        assertThatThrownBy(() -> codec.decode(bytes)).hasMessageContaining("nested deeper");
    }

    @Test
    void longListKeepsItsElements() {
        Codec<Boxes> codec = Codec.of(Boxes.class);
        Boxes boxes = new Boxes(LongStream.range(0, 5000).boxed().toList(), null, List.of(), true);
        assertThat(codec.decode(codec.encode(boxes))).isEqualTo(boxes);
    }

    @Test
    void elementLimitCoversAllLists() {
        Codec<Boxes> codec = Codec.of(Boxes.class);
        byte[] bytes = codec.encode(new Boxes(List.of(1L, 2L), null, List.of(0.5), true));
        assertThat(codec.withMaxElementCount(3).decode(bytes).longs()).containsExactly(1L, 2L);
        assertThatThrownBy(() -> codec.withMaxElementCount(2).decode(bytes)).hasMessageContaining("more than 2");
    }

    @Test
    void addingRenamingReorderingAndGroupingSubtypesKeepsTheFormat() {
        byte[] bytes = Codec.of(Tree.class).encode(new Tree.Branch(new Tree.Leaf()));
        assertThat(Codec.of(ExtendedTree.class).decode(bytes))
                .isEqualTo(new ExtendedTree.RenamedBranch(new ExtendedTree.Leaf()));
    }

    @Test
    void unsupportedDeclarationsAreNamed() {
        assertThatThrownBy(() -> Codec.of(Colliding.class).encode(Colliding.FIRST))
                .hasMessageContainingAll("SECOND has the same tag 1", "FIRST");
        assertThatThrownBy(() -> Codec.of(Untagged.class).encode(new Untagged.Variant()))
                .hasMessageMatching(".*Variant has no tag.*@Tag\\(\\d+\\).*");
        assertThatThrownBy(() -> Codec.of(Unsupported.class).describeSchema()).hasMessageContaining("java.util.Map");
    }

    @Test
    void schemaListsEveryReachableType() {
        assertThat(Codec.of(Boxes.class).describeSchema())
                .isEqualTo("CodecTest.Boxes = (longs: [long], count: int?, weights: [double?], flag: boolean)\n");
        assertThat(Codec.of(Tree.class).describeSchema()).matches("""
                CodecTest.Tree = CodecTest.Tree.Branch#\\d+ \\| CodecTest.Tree.Leaf#\\d+
                CodecTest.Tree.Branch = \\(child: CodecTest.Tree\\)
                CodecTest.Tree.Leaf = \\(\\)
                """);
    }

    @Test
    void helloIsReadFromTheMinimumVersionOn() {
        for (int version : new int[] {6, 7, 99}) {
            assertThat(readHello(version)).isEqualTo(new Frames.VersionedHello(version, new Hello.Client("secret")));
        }
        assertThatThrownBy(() -> readHello(5)).hasMessageContainingAll("protocol version is 5", "upgrade the client");
    }

    private static Frames.VersionedHello readHello(int version) {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeHello(new Hello.Client("secret"), frame);
        assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
        return Frames.readHello(frame.setShort(Frames.LENGTH_BYTES + Integer.BYTES, version));
    }
}
