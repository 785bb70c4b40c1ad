package io.arcstore.server;

/** Ends a node whose data belongs to a fork of the cluster, after a node of the valid history has proven that. */
final class SupersededHistoryException extends RuntimeException {
    private final String validAddress;

    SupersededHistoryException(String validAddress, String proof) {
        super("the node at " + validAddress + " " + proof);
        this.validAddress = validAddress;
    }

    String getValidAddress() {
        return validAddress;
    }
}
