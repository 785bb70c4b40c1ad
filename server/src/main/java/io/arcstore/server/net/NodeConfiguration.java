package io.arcstore.server.net;

import io.arcstore.model.Member;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.server.security.ServerTls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of one node process.
 *
 * @param member how the node appears in the topology
 * @param seeds addresses through which the node joins a cluster; may be empty
 * @param heapBytes the heap that the node may use, from which {@link io.arcstore.node.port.MemoryBudget} derives its limits
 * @param isZoneExplicit whether the operator has named the zone, which must then be that of the topology
 * @param isMachineExplicit the same for the machine
 */
public record NodeConfiguration(
        Member member,
        InetSocketAddress listenAddress,
        Path dataDirectory,
        List<String> seeds,
        NodeCredentials credentials,
        long heapBytes,
        boolean isZoneExplicit,
        boolean isMachineExplicit) {
    public NodeConfiguration {
        ServerTls.requireOffLoopback(listenAddress, credentials.findTls());
    }

    public NodeConfiguration(
            Member member,
            InetSocketAddress listenAddress,
            Path dataDirectory,
            List<String> seeds,
            NodeCredentials credentials,
            long heapBytes) {
        this(member, listenAddress, dataDirectory, seeds, credentials, heapBytes, true, true);
    }

    public NodeConfiguration withSeeds(List<String> newSeeds) {
        return new NodeConfiguration(
                member,
                listenAddress,
                dataDirectory,
                newSeeds,
                credentials,
                heapBytes,
                isZoneExplicit,
                isMachineExplicit);
    }
}
