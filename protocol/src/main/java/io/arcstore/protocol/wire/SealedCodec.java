package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tag of a subtype, then the subtype. Nested sealed interfaces are flattened, so a value has a single tag. */
record SealedCodec(Class<?> type, Map<Class<?>, Integer> indexes, List<LazyCodec> subtypes, TagTable tags)
        implements ValueCodec {
    static SealedCodec create(Class<?> type) {
        List<Class<?>> leaves = new ArrayList<>();
        collectLeaves(type, leaves);
        IdentityHashMap<Class<?>, Integer> indexes = new IdentityHashMap<>();
        List<LazyCodec> subtypes = new ArrayList<>();
        for (Class<?> leaf : leaves) {
            indexes.put(leaf, subtypes.size());
            subtypes.add(new LazyCodec(leaf));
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
        tags.writeTag(index, output);
        subtypes.get(index).get().write(value, output);
    }

    @Override
    public @Nullable Object read(WireInput input) {
        input.enterSealedValue();
        Object value = subtypes.get(tags.readIndex(input)).get().read(input);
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
