package io.arcstore.protocol.wire;

import io.arcstore.model.format.Tag;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.AnnotatedElement;
import java.util.Arrays;
import java.util.List;

/** The 16-bit {@link Tag}s of the variants of a sealed interface, or of the constants of an enum. */
final class TagTable {
    private final Class<?> type;
    private final List<? extends AnnotatedElement> variants;
    private final int[] tags;

    TagTable(Class<?> type, List<? extends AnnotatedElement> variants) {
        this.type = type;
        this.variants = variants;
        this.tags = new int[variants.size()];
        Arrays.fill(tags, -1);
        for (int index = 0; index < tags.length; index++) {
            AnnotatedElement variant = variants.get(index);
            Tag tag = variant.getAnnotation(Tag.class);
            if (tag == null || tag.value() < 0 || tag.value() > Tag.MAX_VALUE) {
                throw createTagError(variant, "has no tag from 0 to " + Tag.MAX_VALUE);
            }
            int otherIndex = findIndex(tag.value());
            if (otherIndex >= 0) {
                throw createTagError(variant, "has the same tag " + tag.value() + " as " + variants.get(otherIndex));
            }
            tags[index] = tag.value();
        }
    }

    /** The suggested tag is a hash, so that variants added on different branches rarely collide. */
    private static UnsupportedTypeError createTagError(AnnotatedElement variant, String problem) {
        return new UnsupportedTypeError(variant + " " + problem + "; annotate the new variant with @Tag("
                + Math.floorMod(variant.toString().hashCode(), Tag.MAX_VALUE) + ") from " + Tag.class.getPackageName());
    }

    void writeTag(int index, ByteBuf output) {
        output.writeShort(tags[index]);
    }

    /** Reads a tag and returns the index of its name. */
    int readIndex(WireInput input) {
        int tag = Short.toUnsignedInt(input.buffer.getShort());
        int index = findIndex(tag);
        if (index < 0) {
            throw new MalformedMessageException("unknown tag " + tag + " of " + type.getSimpleName());
        }
        return index;
    }

    String describeTag(int index, String name) {
        return name + Schema.describeNumber(tags[index], variants.get(index));
    }

    private int findIndex(int tag) {
        for (int index = 0; index < tags.length; index++) {
            if (tags[index] == tag) {
                return index;
            }
        }
        return -1;
    }
}
