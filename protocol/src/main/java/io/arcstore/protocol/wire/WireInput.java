package io.arcstore.protocol.wire;

import java.nio.ByteBuffer;

/** The state of decoding one value: the buffer, and the limits on recursion and list elements. */
final class WireInput {
    static final int MAX_SEALED_DEPTH = 32;

    /** A view of the input. Each access to a sliced Netty buffer would be several virtual calls. */
    final ByteBuffer buffer;

    private final int maxElementCount;
    private long elementCount;
    private int sealedDepth;

    WireInput(ByteBuffer buffer, int maxElementCount) {
        this.buffer = buffer;
        this.maxElementCount = maxElementCount;
    }

    void countElements(int count) {
        elementCount += count;
        if (elementCount > maxElementCount) {
            throw new MalformedMessageException("message has more than " + maxElementCount + " list elements");
        }
    }

    void enterSealedValue() {
        if (++sealedDepth > MAX_SEALED_DEPTH) {
            throw new MalformedMessageException("message is nested deeper than " + MAX_SEALED_DEPTH + " levels");
        }
    }

    void exitSealedValue() {
        sealedDepth--;
    }
}
