package io.arcstore.server;

/** Ends a node whose data belongs to a fork of the cluster, after the controller of the valid history has confirmed that. */
final class SupersededHistoryException extends RuntimeException {
    private final String controllerAddress;

    SupersededHistoryException(String controllerAddress, long epoch) {
        super("the controller at " + controllerAddress + " has another history of this cluster, at epoch " + epoch);
        this.controllerAddress = controllerAddress;
    }

    String getControllerAddress() {
        return controllerAddress;
    }
}
