package io.arcstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;

/** The 16-bit tags of the alternatives of a type. A tag depends only on the name of its alternative. */
final class TagTable {
    private final Class<?> type;
    private final int[] tags;

    TagTable(Class<?> type, List<String> names) {
        this.type = type;
        this.tags = new int[names.size()];
        for (int index = 0; index < tags.length; index++) {
            // The algorithm of String.hashCode is part of the Java specification.
            int hash = names.get(index).hashCode();
            tags[index] = (hash ^ (hash >>> 16)) & 0xFFFF;
            int firstIndex = findIndex(tags[index]);
            if (firstIndex != index) {
                throw new UnsupportedTypeError(names.get(firstIndex) + " and " + names.get(index) + " of " + type
                        + " have the same tag " + tags[index] + "; rename the newer one");
            }
        }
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
        return name + "#" + tags[index];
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
