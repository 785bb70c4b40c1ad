package io.arcstore.protocol.write;

import io.arcstore.model.Position;

/**
 * A part of a transaction that has stored the intent {@code intentId}.
 *
 * @param primary the position of the part whose entry makes the transaction visible in the root of this part
 */
public record PreparedPart(PartAddress address, long intentId, Position primary) {
    public boolean isPrimary() {
        return address.equals(PartAddress.ofPosition(primary));
    }
}
