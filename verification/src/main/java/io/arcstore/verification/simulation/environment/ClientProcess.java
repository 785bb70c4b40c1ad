package io.arcstore.verification.simulation.environment;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.routing.Router;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The product's {@link Router} with an event loop and sockets. Requests are lost, delayed and reordered but never
 * duplicated, and one can arrive after its connection was reported as reset.
 */
public final class ClientProcess {
    private static final Codec<Request> REQUEST_CODEC = Codec.of(Request.class);
    private static final Codec<Response> RESPONSE_CODEC = Codec.of(Response.class);

    private final String id;
    private final Network network;
    private final EventLoop loop;
    private final Router router;
    private final Map<String, Connection> connections = new HashMap<>();
    private boolean arePartitionStepsRefused;

    public ClientProcess(String id, Network network, List<String> seedNodeIds) {
        RandomSource random = network.environment.random().fork();
        this.id = id;
        this.network = network;
        this.loop = new EventLoop(id, network.environment.events(), random.fork());
        this.router = new Router(
                loop,
                random,
                (address, _, callId, request) -> sendRequest(address, callId, request),
                seedNodeIds.stream().map(Network::getAddress).toList());
    }

    public String getId() {
        return id;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public Router getRouter() {
        return router;
    }

    /** Makes nodes coordinate all reads across partitions. */
    public void refusePartitionSteps() {
        arePartitionStepsRefused = true;
    }

    private void sendRequest(String address, long callId, Request request) {
        Request inner = request instanceof Request.TentativeRead tentative ? tentative.read() : request;
        if (arePartitionStepsRefused && inner instanceof Request.Read read && read.partitionStep() != null) {
            Response refusal = Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, "partition steps are refused");
            loop.execute(() -> router.onResponse(callId, refusal));
        } else {
            connections.computeIfAbsent(address, Connection::new).sendRequest(callId, request);
        }
    }

    private final class Connection {
        private final String address;
        private final String nodeId;
        private @Nullable NodeProcess server;
        private boolean isClosed;

        Connection(String address) {
            this.address = address;
            this.nodeId = address.substring(0, address.indexOf(':'));
        }

        void sendRequest(long callId, Request request) {
            transmit(id, nodeId, REQUEST_CODEC, request, received -> deliverRequest(callId, received));
        }

        private void deliverRequest(long callId, Request request) {
            NodeProcess process = network.findProcess(nodeId);
            if (server == null && process != null) {
                server = process;
                process.addExitListener(this::sendReset);
            }
            if (process != null && process.equals(server)) {
                process.getLoop()
                        .execute(() -> process.getIoThreads()
                                .serveRequest(
                                        request,
                                        network.observeCall(request)
                                                .andThen(response -> sendResponse(callId, response))));
            } else if (network.isPoweredOn(nodeId) && server == null) {
                notifyClient(() -> router.onNotSent(callId));
            } else if (network.isPoweredOn(nodeId)) {
                sendReset();
            }
        }

        private void sendResponse(long callId, Response response) {
            Topology topology = Objects.requireNonNull(server).getEndpoint().getTopology();
            SignedHistory history = topology == null
                    ? null
                    : new SignedHistory(
                            topology.getClusterId(),
                            topology.getHistory(),
                            "",
                            server.getEndpoint().getProvisionalEpoch());
            transmit(
                    nodeId,
                    id,
                    RESPONSE_CODEC,
                    response,
                    received -> runIfOpen(() -> router.onResponse(callId, received, history)));
        }

        private void sendReset() {
            notifyClient(() -> {
                isClosed = true;
                connections.remove(address);
                network.environment.trace().recordEvent(id, "is disconnected from " + nodeId);
                router.onDisconnected(address);
            });
        }

        private void notifyClient(Runnable task) {
            network.getLink(nodeId, id)
                    .sendInOrder(network.getConditions().drawDelay(network.random), false, () -> runIfOpen(task));
        }

        private void runIfOpen(Runnable task) {
            loop.execute(() -> {
                if (!isClosed) {
                    task.run();
                }
            });
        }

        private <T> void transmit(String senderId, String receiverId, Codec<T> codec, T message, Consumer<T> receiver) {
            Link link = network.getLink(senderId, receiverId);
            byte[] bytes = codec.encode(message);
            Runnable arrival = () -> {
                network.environment.trace().recordMessage(link.name, bytes, message::toString);
                receiver.accept(codec.decode(bytes));
            };
            if (network.intercept(new Envelope(senderId, receiverId, message), arrival)) {
                return;
            }
            if (network.random.drawChance(network.getConditions().lossProbability())) {
                network.environment.coverage().increment("client_connections_reset");
                sendReset();
            }
            network.transmit(link, arrival);
        }
    }
}
