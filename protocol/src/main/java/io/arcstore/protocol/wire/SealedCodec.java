package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a subtype, its tag, then its required components. Nested sealed interfaces are flattened, so a
 * value has a single tag.
 */
record SealedCodec(Class<?> type, Map<Class<?>, Integer> indexes, List<LazyCodec<RecordCodec>> subtypes, TagTable tags)
        implements ValueCodec {
    private static final ClassValue<RecordCodec> VARIANTS = new ClassValue<>() {
        @Override
        protected RecordCodec computeValue(Class<?> type) {
            return RecordCodec.create(type, true);
        }
    };

    private static final OptionalFields UNKNOWN_FIELDS = new OptionalFields(0, List.of(), new Object[0]);

    static SealedCodec create(Class<?> type) {
        List<Class<?>> leaves = new ArrayList<>();
        collectLeaves(type, leaves);
        IdentityHashMap<Class<?>, Integer> indexes = new IdentityHashMap<>();
        List<LazyCodec<RecordCodec>> subtypes = new ArrayList<>();
        for (Class<?> leaf : leaves) {
            indexes.put(leaf, subtypes.size());
            subtypes.add(new LazyCodec<>(VARIANTS, leaf));
        }
        return new SealedCodec(type, indexes, subtypes, new TagTable(type, leaves));
    }

    private static void collectLeaves(Class<?> type, List<Class<?>> leaves) {
        if (type.isInterface() && type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                collectLeaves(subtype, leaves);
            }
        } else if (!type.isRecord()) {
            throw new UnsupportedTypeError(type + " is neither a record nor a sealed interface");
        } else if (!leaves.contains(type)) {
            leaves.add(type);
        }
    }

    @Override
    public void write(@Nullable Object value, ByteBuf output) {
        int index =
                Objects.requireNonNull(indexes.get(Objects.requireNonNull(value).getClass()));
        RecordCodec subtype = subtypes.get(index).get();
        subtype.writeOptional(value, output);
        tags.writeTag(index, output);
        subtype.writeRequired(value, output);
    }

    @Override
    public @Nullable Object read(WireInput input) {
        input.enterSealedValue();
        int start = input.buffer.position();
        UNKNOWN_FIELDS.read(input);
        RecordCodec subtype = subtypes.get(tags.readIndex(input)).get();
        int afterTag = input.buffer.position();
        @Nullable Object[] optionalValues = subtype.optionalFields().defaults();
        if (afterTag - start > Short.BYTES) {
            // Only the tag says how to decode the fields that were skipped to reach it.
            input.buffer.position(start);
            optionalValues = subtype.optionalFields().read(input);
            input.buffer.position(afterTag);
        }
        Object value = subtype.readRequired(input, optionalValues);
        input.exitSealedValue();
        return value;
    }

    @Override
    public String describe(Schema schema) {
        return schema.defineAlternatives(
                type,
                subtypes.size(),
                index -> tags.describeTag(index, subtypes.get(index).get().describe(schema)));
    }
}
