package io.arcstore.protocol.wire;

import org.jspecify.annotations.Nullable;

/** Derives the codec of a class on first use. The race is benign, because codecs have only final fields. */
final class LazyCodec {
    private final Class<?> type;
    private @Nullable ValueCodec codec;

    LazyCodec(Class<?> type) {
        this.type = type;
    }

    ValueCodec get() {
        ValueCodec result = codec;
        if (result == null) {
            result = ValueCodec.BY_CLASS.get(type);
            codec = result;
        }
        return result;
    }
}
