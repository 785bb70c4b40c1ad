package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a node address. */
public final class Addresses {
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[^\\[\\]\\s]+]|[^\\[\\]:/\\s]+):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;

    private Addresses() {}

    /** Parses {@code host:port} or {@code [IPv6]:port} without resolving the host, or throws INVALID_REQUEST. */
    public static InetSocketAddress parseAddress(String address) {
        Matcher matcher = HOST_AND_PORT.matcher(address);
        int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "address is '" + address + "'; expected HOST:PORT with a port from 1 to " + MAX_PORT);
        }
        return InetSocketAddress.createUnresolved(matcher.group(1), port);
    }

    /** Parses {@code address} and resolves its host, which blocks. */
    public static InetSocketAddress resolveAddress(String address) {
        return resolveAllAddresses(address).get(0);
    }

    /** Like {@link #resolveAddress}, but returns every address of the host, of which there is at least one. */
    static List<InetSocketAddress> resolveAllAddresses(String address) {
        InetSocketAddress parsed = Addresses.parseAddress(address);
        try {
            return Arrays.stream(InetAddress.getAllByName(parsed.getHostString()))
                    .map(host -> new InetSocketAddress(host, parsed.getPort()))
                    .toList();
        } catch (UnknownHostException unknown) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "unknown host " + parsed.getHostString());
        }
    }
}
