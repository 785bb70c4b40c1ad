package io.arcstore.verification.faults;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Drops packets between nodes that share the loopback address, with nftables in the current network namespace.
 *
 * <p>Each node runs with its port number as its group id. The first packet of a connection copies that group id to the
 * connection mark, so every later packet identifies both ends: the initiator by the mark, and the acceptor by its port.
 * Clients have no such group id and reach every node, which lets them observe a node that is cut off from its peers.
 */
final class Firewall {
    private static final String TABLE = "inet arcstore_faults";

    private Firewall() {}

    /** Returns the prefix of a command whose connections count as those of the node on {@code port}. */
    static List<String> getCommandPrefix(int port) {
        return List.of("setpriv", "--regid", Integer.toString(port), "--keep-groups");
    }

    /** Starts to mark the connections that the node on {@code port} opens. */
    static void registerNode(int port) {
        CommandResult.runChecked("nft", """
                add table %1$s
                add chain %1$s marking { type filter hook output priority 0; }
                add chain %1$s dropping { type filter hook input priority 0; }
                add rule %1$s marking meta skgid %2$s ct state new ct mark set %2$s
                """.formatted(TABLE, port));
    }

    /** Silently drops what the node on {@code sourcePort} sends to the node on {@code destinationPort}. */
    static void dropPackets(int sourcePort, int destinationPort) {
        CommandResult.runChecked("nft", """
                add rule %1$s dropping ct mark %2$s tcp dport %3$s counter drop
                add rule %1$s dropping ct mark %3$s tcp sport %2$s counter drop
                """.formatted(TABLE, sourcePort, destinationPort));
    }

    /** Drops what the node on {@code port} sends to clients, so that their writes are applied without an answer. */
    static void dropClientReplies(int port) {
        CommandResult.runChecked(
                "nft", "add rule " + TABLE + " dropping ct mark 0 tcp sport " + port + " counter drop");
    }

    /** Drops {@code percent} of the packets in both directions of every connection of the node on {@code port}. */
    static void dropRandomPackets(int port, int percent) {
        CommandResult.runChecked("nft", """
                add rule %1$s dropping ct mark %2$s numgen random mod 100 < %3$s counter drop
                add rule %1$s dropping tcp sport %2$s numgen random mod 100 < %3$s counter drop
                add rule %1$s dropping tcp dport %2$s numgen random mod 100 < %3$s counter drop
                """.formatted(TABLE, port, percent));
    }

    /** Ends all partitions and returns how many packets they dropped. */
    static long healPartitions() {
        CommandResult rules = CommandResult.runCommand(List.of("nft", "list chain " + TABLE + " dropping"));
        CommandResult.runChecked("nft", "flush chain " + TABLE + " dropping");
        return Pattern.compile("packets (\\d+)")
                .matcher(rules.standardOutput())
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }
}
