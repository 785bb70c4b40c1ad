package io.arcstore.node.topology;

import io.arcstore.protocol.HeartbeatEcho;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Lets a process notice that its memory has gone back, although it keeps its incarnation.
 *
 * <p>The process itself compares each {@link HeartbeatEcho} with its state, which never decreases otherwise. So no delay or reordering
 * can make it suspect itself. Its own counters can catch up with those that a peer has seen, while that peer is unreachable. The numbers
 * that it has seen of this peer cannot, because each heartbeat is checked before it is recorded.
 */
final class HeartbeatEchoes {
    /** A delayed heartbeat of an earlier process must not evict the link of the current one. */
    private static final int MAX_LINKS_PER_PEER = 16;

    private final long ownIncarnation;

    /** The links of each peer by its incarnation, the most recently heard one last. */
    private final Map<String, SequencedMap<Long, Link>> linksByPeerId = new LinkedHashMap<>();

    private long sentCount;

    private record Link(long seenNumber, long acknowledgedNumber, long seenSequence) {
        static final Link NONE = new Link(0, 0, 0);
    }

    HeartbeatEchoes(long ownIncarnation) {
        this.ownIncarnation = ownIncarnation;
    }

    HeartbeatEcho createEcho(String peerId) {
        Map.Entry<Long, Link> last = getLinks(peerId).lastEntry();
        Link link = last == null ? Link.NONE : last.getValue();
        return new HeartbeatEcho(
                ++sentCount,
                last == null ? 0 : last.getKey(),
                link.seenNumber(),
                link.acknowledgedNumber(),
                link.seenSequence());
    }

    /** Returns whether the sender of {@code echo} has seen a state that this process, at {@code durableSequence}, has not reached. */
    boolean provesOwnRollback(String peerId, long incarnation, HeartbeatEcho echo, long durableSequence) {
        return echo.receiverIncarnation() == ownIncarnation
                && (echo.seenNumber() > sentCount
                        || echo.seenSequence() > durableSequence
                        || echo.acknowledgedNumber()
                                > getLink(peerId, incarnation).seenNumber());
    }

    /** @param seenSequence the highest durable sequence that this node has seen of the sender */
    void recordEcho(String peerId, long incarnation, HeartbeatEcho echo, long seenSequence) {
        Link previous = getLink(peerId, incarnation);
        long acknowledgedNumber = echo.receiverIncarnation() == ownIncarnation ? echo.seenNumber() : 0;
        SequencedMap<Long, Link> links = getLinks(peerId);
        links.putLast(
                incarnation,
                new Link(
                        Math.max(previous.seenNumber(), echo.number()),
                        Math.max(previous.acknowledgedNumber(), acknowledgedNumber),
                        seenSequence));
        if (links.size() > MAX_LINKS_PER_PEER) {
            links.pollFirstEntry();
        }
    }

    /** Returns whether this process has seen a later state of the peer than the final one, in which that has sent {@code echo}. */
    boolean hasSeenLaterState(String peerId, long incarnation, HeartbeatEcho echo) {
        return getLink(peerId, incarnation).acknowledgedNumber()
                > (echo.receiverIncarnation() == ownIncarnation ? echo.seenNumber() : 0);
    }

    List<String> listPeerIds() {
        return List.copyOf(linksByPeerId.keySet());
    }

    private Link getLink(String peerId, long incarnation) {
        return getLinks(peerId).getOrDefault(incarnation, Link.NONE);
    }

    private SequencedMap<Long, Link> getLinks(String peerId) {
        return linksByPeerId.computeIfAbsent(peerId, _ -> new LinkedHashMap<>());
    }
}
