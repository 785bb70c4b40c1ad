package io.arcstore.server;

import java.util.List;

/** Ends a node whose data is not part of the valid history of the cluster. */
final class SupersededHistoryException extends RuntimeException {
    private final transient List<String> validAddresses;

    /** {@code validAddresses} are those of nodes on the valid history. */
    SupersededHistoryException(List<String> validAddresses, String reason) {
        super(reason);
        this.validAddresses = validAddresses;
    }

    /** The node at {@code validAddress} has proven this node to be on a fork. */
    static SupersededHistoryException ofFork(String validAddress, String proof) {
        return new SupersededHistoryException(
                List.of(validAddress),
                "the node at " + validAddress + " " + proof + ". This node ran on a fork that began on old disks");
    }

    List<String> getValidAddresses() {
        return validAddresses;
    }
}
