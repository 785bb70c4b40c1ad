package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Topology;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Connects hosts, which are known by name. Every message passes through the wire codec. A peer frame goes
 * to whichever process runs when it arrives, so it can outlive both its sender and its intended receiver.
 */
public final class Network {
    private static final Codec<PeerFrame> FRAME_CODEC = Codec.of(PeerFrame.class);

    final Environment environment;
    final RandomSource random;
    private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
    private final Map<String, Map<String, Link>> links = new HashMap<>();
    private final Map<String, NetworkInterface> interfaces = new HashMap<>();
    private final List<MessageHold> holds = new ArrayList<>();
    private final List<Consumer<Envelope>> observers = new ArrayList<>();
    private boolean areDelayReportsHidden;
    private Function<Request, Consumer<Response>> callObserver = _ -> _ -> {};
    private BiConsumer<String, Topology> topologyObserver = (_, _) -> {};
    BatchObserver batchObserver = (_, _, _) -> {};

    /** Sees each batch that a node writes to its document store, and the documents before it. */
    public interface BatchObserver {
        void observeBatch(String nodeId, DocumentTable documents, List<StoreOperation> batch);
    }

    private NetworkConditions conditions = NetworkConditions.HEALTHY;
    long maxIoStallNanos;

    public Network(Environment environment) {
        this.environment = environment;
        this.random = environment.random().fork();
    }

    public static String getAddress(String nodeId) {
        return nodeId + ":7400";
    }

    /** Shows {@code observer} each client request as a node handles it, and the consumer that it returns the response. */
    public void addCallObserver(Function<Request, Consumer<Response>> observer) {
        Function<Request, Consumer<Response>> previous = callObserver;
        callObserver = request -> previous.apply(request).andThen(observer.apply(request));
    }

    /** Calls {@code observer} with a node id and each topology that the node loads or adopts. */
    public void setTopologyObserver(BiConsumer<String, Topology> observer) {
        topologyObserver = observer;
    }

    public void setBatchObserver(BatchObserver observer) {
        batchObserver = observer;
    }

    void reportTopology(String nodeId, @Nullable Topology topology) {
        if (topology != null) {
            topologyObserver.accept(nodeId, topology);
        }
    }

    public NetworkInterface getInterface(String hostId) {
        return interfaces.computeIfAbsent(hostId, _ -> new NetworkInterface());
    }

    /** Removes the delay reports from all heartbeats, as if the peers ran protocol 4, so that no node finds itself slow. */
    public void setDelayReportsHidden(boolean areHidden) {
        areDelayReportsHidden = areHidden;
    }

    /** Delays some steps of the I/O threads of every node by up to {@code nanos}, as the scheduler of a busy machine does. */
    public void setMaxIoStallNanos(long nanos) {
        maxIoStallNanos = nanos;
    }

    public NetworkConditions getConditions() {
        return conditions;
    }

    public void setConditions(NetworkConditions newConditions) {
        conditions = newConditions;
    }

    /** Calls {@code observer} for each message that is sent. It must not change the cluster before it returns. */
    public void addObserver(Consumer<Envelope> observer) {
        observers.add(observer);
    }

    public MessageHold holdMessages(Predicate<Envelope> filter) {
        MessageHold hold = new MessageHold(filter);
        holds.add(hold);
        return hold;
    }

    /**
     * Blocks what {@code senderIds} send to {@code receiverIds}, and returns the action that ends the block. With
     * {@code isBuffering} peer frames arrive afterwards, as on a connection that survives; otherwise they are lost.
     */
    public Runnable blockOneWay(List<String> senderIds, List<String> receiverIds, boolean isBuffering) {
        List<Link> blocked = senderIds.stream()
                .flatMap(senderId -> receiverIds.stream().map(receiverId -> getLink(senderId, receiverId)))
                .toList();
        String description = senderIds + " to " + receiverIds + (isBuffering ? ", buffering" : ", dropping");
        environment.trace().recordEvent("FAULT", "block " + description);
        blocked.forEach(link -> link.changeBlockCount(isBuffering, 1));
        return () -> {
            environment.trace().recordEvent("FAULT", "unblock " + description);
            blocked.forEach(link -> link.changeBlockCount(isBuffering, -1));
        };
    }

    /** Like {@link #blockOneWay}, in both directions. */
    public Runnable partition(List<String> firstSide, List<String> secondSide, boolean isBuffering) {
        Runnable unblockForward = blockOneWay(firstSide, secondSide, isBuffering);
        Runnable unblockBackward = blockOneWay(secondSide, firstSide, isBuffering);
        return () -> {
            unblockForward.run();
            unblockBackward.run();
        };
    }

    /** Tells {@code observerId}, after the delay of the link, that its connection to {@code peerId} was reset. */
    public void reportReset(String peerId, String observerId) {
        getLink(peerId, observerId).sendInOrder(conditions.drawDelay(random), true, () -> {
            NodeProcess observer = findProcess(observerId);
            if (observer != null) {
                observer.receiveReset(peerId);
            }
        });
    }

    Consumer<Response> observeCall(Request request) {
        return callObserver.apply(request);
    }

    void addNode(SimulatedNode node) {
        nodes.put(node.getId(), node);
    }

    @Nullable
    NodeProcess findProcess(String nodeId) {
        SimulatedNode node = nodes.get(nodeId);
        return node == null ? null : node.findProcess();
    }

    /** Returns whether the host answers a connection attempt with a reset when no process listens. */
    boolean isPoweredOn(String nodeId) {
        SimulatedNode node = nodes.get(nodeId);
        return node != null && node.isPoweredOn();
    }

    Link getLink(String senderId, String receiverId) {
        return links.computeIfAbsent(senderId, _ -> new HashMap<>())
                .computeIfAbsent(
                        receiverId,
                        _ -> new Link(senderId + ">" + receiverId, getInterface(senderId), environment.events()));
    }

    /** Shows a message to the observers, and returns whether a hold has taken over its {@code delivery}. */
    boolean intercept(Envelope envelope, Runnable delivery) {
        observers.forEach(observer -> observer.accept(envelope));
        return !holds.isEmpty() && holds.stream().anyMatch(hold -> hold.capture(envelope, delivery));
    }

    void sendFrame(String senderId, String receiverId, PeerFrame frame) {
        List<PeerMessage> passing = new ArrayList<>();
        for (PeerMessage message : frame.messages()) {
            Runnable delivery = () -> deliverFrame(senderId, receiverId, encodeFrame(frame, List.of(message)));
            if (!intercept(new Envelope(senderId, receiverId, message), delivery)) {
                passing.add(areDelayReportsHidden ? removeDelayReport(message) : message);
            }
        }
        if (passing.isEmpty()) {
            return;
        }
        if (random.drawChance(conditions.lossProbability())) {
            environment.coverage().increment("frames_lost");
            return;
        }
        byte[] bytes = encodeFrame(frame, passing);
        transmitFrame(senderId, receiverId, bytes);
        if (random.drawChance(conditions.duplicateProbability())) {
            environment.coverage().increment("frames_duplicated");
            transmitFrame(senderId, receiverId, bytes);
        }
    }

    private static PeerMessage removeDelayReport(PeerMessage message) {
        return message instanceof PeerMessage.Heartbeat heartbeat
                ? new PeerMessage.Heartbeat(
                        heartbeat.isPeriodic(),
                        heartbeat.isReceiving(),
                        heartbeat.health(),
                        heartbeat.leadershipDigest(),
                        null,
                        heartbeat.lineage(),
                        heartbeat.echo())
                : message;
    }

    private void transmitFrame(String senderId, String receiverId, byte[] bytes) {
        transmit(getLink(senderId, receiverId), () -> deliverFrame(senderId, receiverId, bytes));
    }

    void transmit(Link link, Runnable arrival) {
        long extraDelayNanos = conditions.drawExtraDelay(random);
        if (extraDelayNanos == 0) {
            link.sendInOrder(conditions.drawDelay(random) + link.sender.drawDelay(random), true, arrival);
        } else {
            environment.coverage().increment("frames_reordered");
            link.send(extraDelayNanos, true, arrival);
        }
    }

    private void deliverFrame(String senderId, String receiverId, byte[] bytes) {
        NodeProcess receiver = findProcess(receiverId);
        if (receiver != null) {
            receiver.receiveFrame(senderId, () -> {
                PeerFrame frame = FRAME_CODEC.decode(bytes);
                environment
                        .trace()
                        .recordMessage(
                                getLink(senderId, receiverId).name,
                                bytes,
                                () -> "epoch " + frame.epoch() + " " + frame.messages());
                return frame;
            });
        } else if (isPoweredOn(receiverId)) {
            reportReset(receiverId, senderId);
        }
    }

    private static byte[] encodeFrame(PeerFrame frame, List<PeerMessage> messages) {
        return FRAME_CODEC.encode(frame.withMessages(messages));
    }
}
