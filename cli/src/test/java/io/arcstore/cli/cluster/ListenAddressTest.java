package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ListenAddressTest {
    @Test
    void onlyTheMachinesOwnNameWithTlsMeansAllInterfaces() throws IOException {
        InetSocketAddress ownName = createAddress("db1", 1);
        assertThat(NodeRunCommand.selectListenAddress(ownName, true)).isEqualTo(new InetSocketAddress(7401));
        assertThat(NodeRunCommand.selectListenAddress(ownName, false)).isEqualTo(ownName);
        for (InetSocketAddress address :
                new InetSocketAddress[] {createAddress("localhost", 0), createAddress(null, 1)}) {
            assertThat(NodeRunCommand.selectListenAddress(address, true)).isEqualTo(address);
        }
    }

    private static InetSocketAddress createAddress(String name, int thirdByte) throws IOException {
        return new InetSocketAddress(InetAddress.getByAddress(name, new byte[] {127, 0, (byte) thirdByte, 1}), 7401);
    }
}
