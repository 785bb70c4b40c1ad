package io.arcstore.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Consecutive free loopback ports below the ephemeral range. Holding the last one keeps concurrent tests away. */
public final class PortRange implements AutoCloseable {
    private static final int PORT_COUNT = 16;
    private static final int FIRST_PORT = 24_400;
    private static final int END_PORT = 32_000;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortRange reserve() throws IOException {
        IOException failure =
                new IOException("no " + PORT_COUNT + " free ports from " + FIRST_PORT + " to " + END_PORT);
        for (int basePort = FIRST_PORT; basePort + PORT_COUNT <= END_PORT; basePort += PORT_COUNT) {
            try {
                return reserveAt(basePort);
            } catch (IOException inUse) {
                failure.addSuppressed(inUse);
            }
        }
        throw failure;
    }

    /** Reserves the ports from {@code basePort} on, after waiting for a concurrent test that holds them. */
    static PortRange reserveWhenFree(int basePort) {
        List<PortRange> reserved = new ArrayList<>();
        TestCluster.waitUntil("the ports from " + basePort + " are free", () -> {
            try {
                return reserved.add(reserveAt(basePort));
            } catch (IOException _) {
                return false;
            }
        });
        return reserved.getFirst();
    }

    /** Returns the port at {@code index}, from 0 to 14. */
    public int getPort(int index) {
        return reservation.getLocalPort() - PORT_COUNT + 1 + index;
    }

    public String getAddress(int index) {
        return "127.0.0.1:" + getPort(index);
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }

    private static PortRange reserveAt(int basePort) throws IOException {
        ServerSocket reservation = new ServerSocket(basePort + PORT_COUNT - 1, 1, InetAddress.getLoopbackAddress());
        try {
            for (int port = basePort; port < reservation.getLocalPort(); port++) {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            }
            return new PortRange(reservation);
        } catch (IOException inUse) {
            reservation.close();
            throw inUse;
        }
    }
}
