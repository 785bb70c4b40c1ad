package io.arcstore.bench.fleet;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code arcstore bench echo}. */
@Command(
        name = "echo",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Answers the UDP datagrams of 'bench floor' until it is stopped.")
public final class EchoCommand implements Callable<Integer> {
    static final int DEFAULT_PORT = 7399;

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on.")
    private String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "P", description = "The UDP port to listen on.")
    private int port = DEFAULT_PORT;

    @Override
    public Integer call() throws IOException {
        try (var socket = new DatagramSocket(new InetSocketAddress(host, port))) {
            while (true) {
                echoDatagram(socket);
            }
        }
    }

    static void echoDatagram(DatagramSocket socket) throws IOException {
        var packet = new DatagramPacket(new byte[Long.BYTES], Long.BYTES);
        socket.receive(packet);
        socket.send(packet);
    }
}
