package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.node.state.Command;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Entry;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Starts faults at protocol steps rather than at random times. Each kind of message seen so far is equally likely to be
 * awaited, so a vote, a split or a transaction step is hit as often as a heartbeat.
 */
final class MessageTrigger {
    private static final Codec<Command> COMMAND_CODEC = Codec.of(Command.class);
    private static final long MAX_DELAY_NANOS = 5 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final Set<Class<?>> seenKinds = new LinkedHashSet<>(List.of(PeerMessage.Heartbeat.class));
    private final Map<Class<?>, Consumer<SimulatedNode>> armedFaults = new HashMap<>();

    MessageTrigger(SimulatedCluster cluster, RandomSource random) {
        this.cluster = cluster;
        this.random = random;
        cluster.getNetwork().addObserver(this::observeMessage);
    }

    /** Returns the type of the innermost content of a message: for an append, that of its last entry. */
    static Class<?> getKind(Object message) {
        return switch (message) {
            case PeerMessage.Consensus consensus -> getKind(consensus.message());
            case PeerMessage.Call call -> call.request().getClass();
            case PeerMessage.CallReply reply -> reply.response().getClass();
            case RaftMessage.Append append
            when !append.entries().isEmpty() -> getKind(append.entries().getLast());
            case Entry entry when entry.membership() != null -> Membership.class;
            case Entry entry
            when entry.command().length > 0 ->
                COMMAND_CODEC.decode(entry.command()).getClass();
            default -> message.getClass();
        };
    }

    Class<?> drawKind() {
        return random.drawElement(List.copyOf(seenKinds));
    }

    /** Passes the sender or the receiver of the next message of a random kind to {@code fault}, just after it is sent. */
    void armFault(Consumer<SimulatedNode> fault) {
        armedFaults.put(drawKind(), fault);
    }

    private void observeMessage(Envelope envelope) {
        Class<?> kind = getKind(envelope.message());
        if (seenKinds.add(kind)) {
            cluster.getEnvironment().coverage().increment("seeds_with_" + kind.getSimpleName());
        }
        Consumer<SimulatedNode> fault = armedFaults.remove(kind);
        if (fault != null) {
            List<String> nodeIds = Stream.of(envelope.senderId(), envelope.receiverId())
                    .filter(cluster.getNodeIds()::contains)
                    .toList();
            SimulatedNode node = cluster.getNode(random.drawElement(nodeIds));
            cluster.getEnvironment().coverage().increment("fault_at_" + kind.getSimpleName());
            cluster.getEnvironment()
                    .events()
                    .schedule(random.drawLogUniform(MICROSECOND, MAX_DELAY_NANOS), () -> fault.accept(node));
        }
    }
}
