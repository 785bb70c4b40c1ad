package io.arcstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** {@code Outer}, {@code Middle} and a {@code Variant} start at the same byte, and all use the field number 1. */
@SuppressWarnings({"ArrayRecordComponent", "SameNameButDifferent"})
class OptionalFieldsTest {
    private static final int SEED_COUNT = 500;
    private static final Codec<Old.Outer> OLD = Codec.of(Old.Outer.class);
    private static final Codec<Outer> NEW = Codec.of(Outer.class);

    interface Old {
        record Outer(Middle middle, List<Variant> variants, List<Item> items) {}

        record Middle(Variant variant, Item item) {}

        record Item(long id) {}

        sealed interface Variant {}

        @Tag(1)
        record Empty() implements Variant {}

        @Tag(2)
        record Wrapper(Item item) implements Variant {}
    }

    record Outer(Middle middle, @OptionalField(1) String addedName, List<Variant> variants, List<Item> items) {}

    record Middle(@OptionalField(1) @Nullable Variant addedVariant, Variant variant, Item item) {}

    record Item(
            long id,
            @OptionalField(1) boolean addedFlag,
            @OptionalField(2) byte[] addedBytes) {}

    sealed interface Variant {}

    @Tag(1)
    record Empty(@OptionalField(1) List<Item> addedItems) implements Variant {}

    @Tag(2)
    record Wrapper(Item item, @OptionalField(1) long addedCount) implements Variant {}

    record WithoutDefault(long id, @OptionalField(1) Item item) {}

    record Colliding(
            long id,
            @OptionalField(1) int first,
            @OptionalField(1) int second) {}

    @Test
    void decodingReturnsTheEncodedFields() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Outer value = new RandomValues(seed).createValue(Outer.class);
            assertThat(NEW.decode(NEW.encode(value))).usingRecursiveComparison().isEqualTo(value);
        }
    }

    @Test
    void previousReleaseSkipsTheFields() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Outer value = new RandomValues(seed).createValue(Outer.class);
            assertThat(OLD.decode(NEW.encode(value)))
                    .usingRecursiveComparison()
                    .ignoringFieldsMatchingRegexes(".*added.*")
                    .isEqualTo(value);
        }
    }

    @Test
    void oldDataDecodesToDefaultsWhichTakeNoBytes() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            byte[] bytes = OLD.encode(new RandomValues(seed).createValue(Old.Outer.class));
            assertThat(NEW.encode(NEW.decode(bytes))).isEqualTo(bytes);
        }
    }

    @Test
    void noLeadingIntegerIsReadAsAField() {
        Codec<Old.Item> codec = Codec.of(Old.Item.class);
        for (long id = -2; id < 70_000; id++) {
            assertThat(codec.decode(codec.encode(new Old.Item(id))).id()).isEqualTo(id);
        }
    }

    @Test
    void fieldsHaveAFixedEncoding() {
        assertThat(Codec.of(Variant.class).encode(new Wrapper(new Item(4, false, new byte[0]), 7)))
                .asHexString()
                .isEqualTo("FC0000" + "02" + "00000001" + "08" + "0002" + "05");
    }

    @Test
    void lengthOfAFieldCoversSharedArrays() {
        Codec<Item> codec = Codec.of(Item.class);
        Item item = new Item(1, true, new byte[70_000]);
        assertThat(codec.readWhole(codec.encodeShared(item)))
                .usingRecursiveComparison()
                .isEqualTo(item);
    }

    @Test
    void everyTruncationIsRefused() {
        for (int seed = 0; seed < 50; seed++) {
            byte[] bytes = NEW.encode(new RandomValues(seed).createValue(Outer.class));
            for (int length = 0; length < bytes.length; length++) {
                byte[] prefix = Arrays.copyOf(bytes, length);
                assertThatThrownBy(() -> NEW.decode(prefix)).isInstanceOf(MalformedMessageException.class);
            }
        }
    }

    @Test
    void invalidDeclarationsAreNamed() {
        assertThatThrownBy(() -> Codec.of(WithoutDefault.class).describeSchema())
                .hasMessageContaining("@Nullable");
        assertThatThrownBy(() -> Codec.of(Colliding.class).describeSchema()).hasMessageContaining("same number");
    }
}
