package io.arcstore.node.snapshot;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Member;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.Outbox;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.PeerMessage.DictionaryQuery;
import io.arcstore.protocol.PeerMessage.DictionaryUpdate;
import io.arcstore.storage.api.StoreOperation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives all nodes the same compression dictionaries, so that moves can send stored bytes. The first member trains them, and the
 * others ask it as they take writes. No answer depends on their agreement: a store keeps each dictionary that its values need,
 * and a snapshot brings those that the receiver lacks. See journal/compressed-values.md.
 */
public final class DictionaryService {
    /** Less data is not worth a dictionary. */
    static final long MIN_STORED_BYTES = 8 << 20;

    /** The writes between two trainings or queries. */
    static final long MIN_WRITTEN_BYTES = 4 << 20;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Limits the trainer to 20 queries per second in a cluster of any size. */
    private static final long QUERY_INTERVAL_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(50);

    /** A node without a dictionary also asks without writes, which lets an upgraded cluster compress its data. */
    private static final long FIRST_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Lets a cluster whose documents yield no dictionary become idle. */
    private static final int MAX_IDLE_ATTEMPTS = 30;

    /** The pause after a training, as a multiple of its duration. */
    private static final int TRAINING_PAUSE_FACTOR = 5;

    private final String nodeId;
    private final BufferedStore store;
    private final TopologyCache topology;
    private final Outbox outbox;
    private final Counters counters;
    private final LongSupplier clock;
    private final Map<Integer, CompressionDictionary> dictionariesById = new TreeMap<>();
    private long nextCheckNanos;
    private long lastAttemptNanos;
    private long writtenBytesAtAttempt = -MIN_WRITTEN_BYTES;
    private long attemptCount;
    private boolean isTraining;

    public DictionaryService(
            String nodeId,
            BufferedStore store,
            TopologyCache topology,
            Outbox outbox,
            Counters counters,
            LongSupplier clock) {
        this.nodeId = nodeId;
        this.store = store;
        this.topology = topology;
        this.outbox = outbox;
        this.counters = counters;
        this.clock = clock;
        nextCheckNanos = clock.getAsLong();
        lastAttemptNanos = nextCheckNanos;
        store.listDictionaries().forEach(dictionary -> dictionariesById.put(dictionary.id(), dictionary));
    }

    /** Returns whether the cluster is finalized at a version that can read compressed values. */
    boolean isEnabled() {
        return topology.find() != null && topology.isEnabled(new DictionaryQuery(0));
    }

    List<Integer> listIds() {
        return List.copyOf(dictionariesById.keySet());
    }

    CompressionDictionary getDictionary(int id) {
        return Objects.requireNonNull(dictionariesById.get(id), "a stored value names an unknown dictionary");
    }

    /** The store writes it before any later change. */
    void addDictionary(CompressionDictionary dictionary) {
        if (dictionariesById.putIfAbsent(dictionary.id(), dictionary) == null) {
            counters.increment(Counter.DICTIONARIES_ADDED);
            store.add(new StoreOperation.AddDictionary(dictionary), dictionary.content().length);
        }
    }

    public void onQuery(String peerId, DictionaryQuery query) {
        CompressionDictionary current = findCurrent();
        if (current != null && current.getRank() > query.rank()) {
            outbox.sendLarge(peerId, new DictionaryUpdate(current));
        }
    }

    public void onUpdate(DictionaryUpdate update) {
        addDictionary(update.dictionary());
    }

    /** Trains or asks if that is due. {@code storedBytes} returns the logical size of the replicas of this node. */
    public void runMaintenance(LongSupplier storedBytes) {
        long nowNanos = clock.getAsLong();
        if (isTraining || nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        CompressionDictionary current = findCurrent();
        boolean isDue = store.getPutBytes() - writtenBytesAtAttempt >= MIN_WRITTEN_BYTES
                || (current == null
                        && attemptCount < MAX_IDLE_ATTEMPTS
                        && nowNanos - lastAttemptNanos >= FIRST_QUERY_INTERVAL_NANOS);
        if (!isDue || !isEnabled() || storedBytes.getAsLong() < MIN_STORED_BYTES) {
            return;
        }
        writtenBytesAtAttempt = store.getPutBytes();
        lastAttemptNanos = nowNanos;
        attemptCount++;
        List<Member> members = topology.get().getCluster().members();
        String trainerId = members.stream()
                .filter(member -> !member.isLeaving())
                .map(Member::id)
                .findFirst()
                .orElse(nodeId);
        if (trainerId.equals(nodeId)) {
            startTraining(nowNanos);
        } else {
            outbox.send(trainerId, new DictionaryQuery(current == null ? 0 : current.getRank()));
            nextCheckNanos += QUERY_INTERVAL_NANOS_PER_MEMBER * members.size();
        }
    }

    private void startTraining(long startNanos) {
        isTraining = true;
        store.trainDictionary(trained -> {
            isTraining = false;
            nextCheckNanos += (1 + TRAINING_PAUSE_FACTOR) * (clock.getAsLong() - startNanos);
            trained.ifPresent(this::addDictionary);
        });
    }

    private @Nullable CompressionDictionary findCurrent() {
        return dictionariesById.values().stream()
                .max(Comparator.comparingLong(CompressionDictionary::getRank))
                .orElse(null);
    }
}
