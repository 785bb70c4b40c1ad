package io.arcstore.protocol.wire;

import org.jspecify.annotations.Nullable;

/** Derives a codec on first use. The race is benign, because codecs have only final fields. */
final class LazyCodec<C extends ValueCodec> {
    private final ClassValue<C> codecs;
    private final Class<?> type;
    private @Nullable C codec;

    LazyCodec(ClassValue<C> codecs, Class<?> type) {
        this.codecs = codecs;
        this.type = type;
    }

    C get() {
        C result = codec;
        if (result == null) {
            result = codecs.get(type);
            codec = result;
        }
        return result;
    }
}
