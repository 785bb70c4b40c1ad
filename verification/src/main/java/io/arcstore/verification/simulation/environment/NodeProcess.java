package io.arcstore.verification.simulation.environment;

import io.arcstore.node.Node;
import io.arcstore.node.port.NodePorts;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.SavedFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** One incarnation of a node: the product's code with its event loop, its open stores and its sockets. */
public final class NodeProcess {
    private final String nodeId;
    private final Network network;
    private final EventLoop loop;
    private final SimulatedDisk disk;
    private final Node endpoint;
    private final SimulatedIoThreads ioThreads;
    private final Set<String> knownPeerIds = new LinkedHashSet<>();
    private final Map<String, Channel> peerSockets = new HashMap<>();
    private final List<Runnable> exitListeners = new ArrayList<>();

    NodeProcess(
            String nodeId,
            DiskImage image,
            RestartMemory restartMemory,
            SavedFiles savedFiles,
            Network network,
            RandomSource random,
            Function<NodePorts, Node> endpointFactory) {
        this.nodeId = nodeId;
        this.network = network;
        this.loop = new EventLoop(nodeId, network.environment.events(), random.fork());
        this.disk = new SimulatedDisk(image, loop, random.fork(), network.environment.coverage());
        disk.getStore().batchObserver =
                (documents, batch) -> network.batchObserver.observeBatch(nodeId, documents, batch);
        this.endpoint = endpointFactory.apply(new NodePorts(
                loop, random.fork(), new PeerTransport(), disk.getLog(), disk.getStore(), restartMemory, savedFiles));
        // Seeded by the clock offset of the loop, so that it takes no value from the other generators.
        this.ioThreads = new SimulatedIoThreads(endpoint, loop, new RandomSource(loop.getNanos()), network);
        endpoint.getRollbackDetector().setRollbackListener(peerId -> {
            throw new IllegalStateException(
                    peerId + " takes " + nodeId + " for rolled back together with its restart memory");
        });
    }

    public EventLoop getLoop() {
        return loop;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedIoThreads getIoThreads() {
        return ioThreads;
    }

    public Node getEndpoint() {
        return endpoint;
    }

    /** Reads the status directly, without the network and even during a pause. */
    public Response.NodeStatus getStatus() {
        List<Response> responses = new ArrayList<>();
        endpoint.onRequest(new Request.GetNodeStatus(), responses::add);
        return (Response.NodeStatus) responses.getFirst();
    }

    void startEndpoint() {
        Runnable topologyReporter = () -> network.reportTopology(nodeId, endpoint.getTopology());
        endpoint.start();
        endpoint.addTopologyListener(topologyReporter);
        topologyReporter.run();
    }

    /** Runs {@code listener} when the process exits and its host resets its connections. */
    void addExitListener(Runnable listener) {
        exitListeners.add(listener);
    }

    void resetConnections() {
        knownPeerIds.forEach(peerId -> network.reportReset(nodeId, peerId));
        exitListeners.forEach(Runnable::run);
    }

    void receiveFrame(String peerId, Supplier<PeerFrame> frame) {
        knownPeerIds.add(peerId);
        getSocket(peerId).post(0, () -> endpoint.onPeerFrame(peerId, frame.get()));
    }

    void receiveReset(String peerId) {
        getSocket(peerId).post(0, () -> {
            network.environment.trace().recordEvent(nodeId, "is disconnected from " + peerId);
            endpoint.onPeerDisconnected(peerId);
        });
    }

    private Channel getSocket(String peerId) {
        return peerSockets.computeIfAbsent(peerId, _ -> loop.createChannel());
    }

    private final class PeerTransport implements Transport {
        @Override
        public void setAddress(String peerId, String address) {
            if (!peerId.equals(nodeId)) {
                knownPeerIds.add(peerId);
            }
        }

        @Override
        public void send(String peerId, PeerFrame frame) {
            if (knownPeerIds.contains(peerId)) {
                network.sendFrame(nodeId, peerId, frame);
            }
        }
    }
}
