package io.arcstore.node.wal;

import io.arcstore.node.wal.WalRecord.LineageObservation;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far this node has seen the logs of its peers. Each append of the {@link SharedLog} carries the changes since the previous one. */
public final class PeerLineages {
    /** Each reboot of a peer begins a lineage. The oldest ones are forgotten. */
    private static final int MAX_LINEAGES_PER_PEER = 64;

    private final Map<String, SequencedMap<Long, LineageObservation>> observationsByPeerId = new LinkedHashMap<>();
    private final Set<LineageObservation> unlogged = new LinkedHashSet<>();

    public @Nullable LineageObservation findObservation(String peerId, long lineageId) {
        return getObservations(peerId).get(lineageId);
    }

    public void putObservation(LineageObservation observation) {
        SequencedMap<Long, LineageObservation> observations = getObservations(observation.peerId());
        LineageObservation previous = observations.put(observation.lineageId(), observation);
        if (!observation.equals(previous)) {
            unlogged.remove(previous);
            unlogged.add(observation);
        }
        if (observations.size() > MAX_LINEAGES_PER_PEER) {
            unlogged.remove(observations.pollFirstEntry().getValue());
        }
    }

    /** Makes the next append carry every observation, because the earlier appends are about to be deleted. */
    void markAllUnlogged() {
        unlogged.clear();
        observationsByPeerId.values().forEach(observations -> unlogged.addAll(observations.values()));
    }

    List<LineageObservation> takeUnlogged() {
        List<LineageObservation> observations = List.copyOf(unlogged);
        unlogged.clear();
        return observations;
    }

    private SequencedMap<Long, LineageObservation> getObservations(String peerId) {
        return observationsByPeerId.computeIfAbsent(peerId, _ -> new LinkedHashMap<>());
    }
}
