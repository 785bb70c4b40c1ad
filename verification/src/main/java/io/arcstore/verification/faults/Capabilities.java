package io.arcstore.verification.faults;

/**
 * The privileged operations that a run may use.
 *
 * @param hasFirewall whether it has a private network namespace with nftables
 * @param canMount whether it has a private mount namespace with loop devices
 */
record Capabilities(boolean hasFirewall, boolean canMount) {
    static final Capabilities NONE = new Capabilities(false, false);

    /** Reads the properties that {@code scripts/faults} sets inside those namespaces. */
    static Capabilities readSystemProperties() {
        return new Capabilities(
                Boolean.getBoolean("arcstore.faults.firewall"), Boolean.getBoolean("arcstore.faults.mount"));
    }

    boolean allowsFault(Fault fault) {
        return (hasFirewall || !fault.needsFirewall()) && (canMount || !fault.needsMount());
    }
}
