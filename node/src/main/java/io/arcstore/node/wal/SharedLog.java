package io.arcstore.node.wal;

import io.arcstore.node.wal.WalRecord.AppendEnded;
import io.arcstore.node.wal.WalRecord.EntriesAppended;
import io.arcstore.node.wal.WalRecord.HardStateChanged;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.LogLineage;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.RestartMemory.UnsyncedTerm;
import io.arcstore.storage.api.RestartMemory.Watermark;
import io.arcstore.storage.api.TemporaryFile;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes the records of all replicas onto one {@link LogStore}, with one append per iteration of the event loop.
 *
 * <p>Appends are numbered, and {@link RestartMemory} holds the highest number on which a sent message may depend. A later process
 * whose log reaches that number has a current disk. Each process draws a nonce, so that a copy of the disk which has run
 * elsewhere cannot reach the number with other records. A process with a current disk continues the numbers, which lets
 * its peers notice a disk that went back together with its restart memory; see {@link LogLineage}.
 *
 * <p>A vote does not wait for the sync of its term. The restart memory holds such terms too, and they substitute for their appends.
 */
public final class SharedLog {
    /** The tag of the command that an arc with idempotency keys logs periodically, also without a write. */
    public static final int KEY_TICK_TAG = 41873;

    private final LogStore logStore;
    private final RestartMemory restartMemory;
    private final long nonce;
    private final LongSupplier nanoClock;
    private final Runnable flushRequester;
    private final long maxUnsyncedBytes;
    private final StallTimeout stallTimeout;
    private final Deque<Long> appendStartNanos = new ArrayDeque<>();
    private final List<String> damageDescriptions = new ArrayList<>();
    private final PeerLineages peerLineages = new PeerLineages();
    private final Map<ReplicaId, UnsyncedTerm> unsyncedTerms = new LinkedHashMap<>();
    private List<UnsyncedTerm> recoveredTerms = List.of();
    private List<ByteBuf> records = new ArrayList<>();
    private List<Runnable> callbacks = new ArrayList<>();
    private long replayedBytes;
    private long appendedBytes;
    private long syncedBytes;
    private long entryCount;
    private long keyTickCount;
    private long maxSyncNanos;
    private long openSequence = 1;
    private long durableSequence;
    private long requiredSequence = openSequence;

    /** The last append with one of {@link #unsyncedTerms}. */
    private long termSequence;

    private long lineageId;
    private long startSequence;
    private long epoch;
    private long laterEpoch;
    private boolean isRestartMemoryAttached;
    private boolean isBehindWatermark;
    private boolean hasOnlyCopy;
    private boolean isRefusingEntries;
    private @Nullable AppendEnded lastReplayedAppend;
    private long lastReadAddress = -1;
    private @Nullable LogSlice lastReadSlice;

    /** The only record of data directory version 2. */
    public record LogRecord(long arcId, LogSlice slice) {}

    /** What the restart memory says about the replayed log. */
    public enum Verification {
        /** It reaches every record on which a message of the last process may depend. */
        CURRENT,
        /** It ends before records that the last process had synced. */
        TRUNCATED,
        /** It lacks every record that the last process had synced. */
        REPLACED,
        UNKNOWN;

        /** Returns whether the disk is proven to be an old copy, or damaged. */
        public boolean isBehindWatermark() {
            return this == TRUNCATED || this == REPLACED;
        }
    }

    /** Receives the content of the log, oldest first. */
    public interface ReplayListener {
        /** {@code address} identifies a record with entries for {@link #readSlice}. */
        void onRecord(long address, WalRecord record);

        /** See {@link LogStore.ReplayListener#onRecordsLost}. */
        void onRecordsLost();
    }

    /** {@code flushRequester} must cause a later call of {@link #flush}. */
    public SharedLog(
            LogStore logStore,
            RestartMemory restartMemory,
            long nonce,
            LongSupplier nanoClock,
            Runnable flushRequester,
            long maxUnsyncedBytes) {
        this.logStore = logStore;
        this.restartMemory = restartMemory;
        this.nonce = nonce;
        this.lineageId = nonce;
        this.nanoClock = nanoClock;
        this.flushRequester = flushRequester;
        this.maxUnsyncedBytes = maxUnsyncedBytes;
        this.stallTimeout = new StallTimeout(nanoClock.getAsLong());
    }

    public void replay(ReplayListener listener) {
        logStore.replay(new LogStore.ReplayListener() {
            @Override
            public void onRecord(long address, byte[] bytes) {
                replayedBytes += bytes.length;
                WalRecord record = WalCodec.decode(bytes);
                if (record instanceof AppendEnded ended) {
                    lastReplayedAppend = ended;
                    laterEpoch = ended.laterEpoch();
                    ended.observations().forEach(peerLineages::putObservation);
                }
                countEntries(record);
                listener.onRecord(address, record);
            }

            @Override
            public void onRecordsLost(String description) {
                damageDescriptions.add(description);
                listener.onRecordsLost();
            }
        });
    }

    /** Returns where the replay has lost records. */
    public List<String> getDamageDescriptions() {
        return damageDescriptions;
    }

    /** Takes over the restart memory, which must precede any message to the cluster. Only the first call can verify the replay. */
    public Verification attachRestartMemory(String clusterId) {
        if (isRestartMemoryAttached) {
            return Verification.UNKNOWN;
        }
        Watermark watermark = restartMemory.takeWatermark(clusterId);
        isRestartMemoryAttached = true;
        Verification verification = Verification.UNKNOWN;
        if (watermark != null) {
            verification = verifyReplay(watermark);
            if (verification == Verification.CURRENT) {
                recoveredTerms = watermark.terms();
            }
            laterEpoch = Math.max(laterEpoch, watermark.epoch());
            if (verification == Verification.CURRENT && watermark.lineageId() != 0 && openSequence == 1) {
                lineageId = watermark.lineageId();
                startSequence = Objects.requireNonNull(lastReplayedAppend).sequence();
                openSequence = startSequence + 1;
                requiredSequence = openSequence;
            }
        }
        isBehindWatermark = verification.isBehindWatermark();
        writeWatermark();
        return verification;
    }

    /** Returns a term of {@code id} that the last process may not have synced, or 0. The first append of this one must store it. */
    public long findRecoveredTerm(ReplicaId id) {
        for (UnsyncedTerm term : recoveredTerms) {
            if (term.arcId() == id.arcId() && term.generation() == id.generation()) {
                return term.term();
            }
        }
        return 0;
    }

    /** Returns the position of this process among those that have continued the same log. */
    public LogLineage getLineage() {
        long previousId = 0;
        if (lineageId == nonce && lastReplayedAppend != null) {
            previousId =
                    lastReplayedAppend.lineageId() == 0 ? lastReplayedAppend.nonce() : lastReplayedAppend.lineageId();
        }
        return new LogLineage(lineageId, previousId, startSequence, Math.max(startSequence, durableSequence));
    }

    public PeerLineages getPeerLineages() {
        return peerLineages;
    }

    /** Returns 0, or a placement epoch that an earlier process of this node has seen and that this one has not reached. */
    public long getLaterEpoch() {
        return laterEpoch;
    }

    /** Records the epoch of the topology of this node. */
    public void recordEpoch(long newEpoch) {
        epoch = newEpoch;
        laterEpoch = laterEpoch > epoch ? laterEpoch : 0;
        writeWatermark();
    }

    /** Discards {@link #getLaterEpoch}, after an operator has abandoned the history that had it. */
    public void forgetLaterEpoch() {
        if (laterEpoch != 0) {
            laterEpoch = 0;
            writeWatermark();
            runWhenDurable(() -> {});
        }
    }

    public void append(WalRecord record) {
        addRecord(record);
        flushRequester.run();
    }

    /** Appends a record on which messages may depend before it is durable. A process that restarts without it distrusts its disk. */
    public void appendRequired(WalRecord record) {
        append(record);
        requireSequence(openSequence);
    }

    /**
     * Appends a new term, on which messages may depend before it is durable. A process that restarts without the record gets the
     * term from the restart memory. It must still find the append {@code creationSequence}, which has the incarnation id of the
     * replica and follows the commit of its split: a parent would otherwise create that incarnation again, without its votes.
     */
    public void appendTerm(HardStateChanged record, long creationSequence) {
        ReplicaId id = record.id();
        if (unsyncedTerms.size() == RestartMemory.MAX_TERM_COUNT && !unsyncedTerms.containsKey(id)) {
            appendRequired(record);
            return;
        }
        append(record);
        unsyncedTerms.put(id, new UnsyncedTerm(id.arcId(), id.generation(), record.term()));
        termSequence = openSequence;
        requireSequence(creationSequence);
    }

    /** Returns the number of the append that gets the next record. */
    public long getOpenSequence() {
        return openSequence;
    }

    /** Appends a record with the guarantee of {@link LogStore#appendOnlyCopy}. */
    public void appendOnlyCopy(WalRecord record) {
        hasOnlyCopy = true;
        append(record);
    }

    public boolean areRequiredRecordsDurable() {
        return durableSequence >= Math.max(requiredSequence, termSequence);
    }

    public void flush() {
        if (records.isEmpty() && callbacks.isEmpty()) {
            return;
        }
        long sequence = openSequence++;
        addRecord(new AppendEnded(
                nonce, sequence, laterEpoch, lineageId == nonce ? 0 : lineageId, peerLineages.takeUnlogged()));
        List<Runnable> submittedCallbacks = callbacks;
        long submittedBytes = appendedBytes;
        appendStartNanos.addLast(nanoClock.getAsLong());
        Runnable onDurable = () -> {
            long nowNanos = nanoClock.getAsLong();
            long durationNanos = nowNanos - appendStartNanos.removeFirst();
            maxSyncNanos = Math.max(maxSyncNanos, durationNanos);
            stallTimeout.recordAppend(durationNanos, nowNanos);
            syncedBytes = submittedBytes;
            durableSequence = sequence;
            if (sequence >= termSequence) {
                unsyncedTerms.clear();
            }
            requireSequence(sequence);
            submittedCallbacks.forEach(Runnable::run);
        };
        if (hasOnlyCopy) {
            logStore.appendOnlyCopy(records, onDurable);
        } else {
            logStore.append(records, onDurable);
        }
        hasOnlyCopy = false;
        records = new ArrayList<>();
        callbacks = new ArrayList<>();
    }

    /**
     * Returns whether the records that wait in memory for a sync exceed their limit. A leader then refuses writes and a
     * follower drops appends. Nothing else bounds them, because the other replicas commit without this node.
     */
    public boolean isOverCapacity() {
        return isRefusingEntries || appendedBytes - syncedBytes > maxUnsyncedBytes;
    }

    /** While {@code isRefusing}, the log counts as over its capacity and as stalled, so the other owners continue without this node. */
    public void setRefusingEntries(boolean isRefusing) {
        isRefusingEntries = isRefusing;
    }

    public boolean isRefusingEntries() {
        return isRefusingEntries;
    }

    /** Returns the size of the records that were replayed or synced. */
    long getDurableRecordBytes() {
        return replayedBytes + syncedBytes;
    }

    public long getMaxUnsyncedBytes() {
        return maxUnsyncedBytes;
    }

    /** Returns whether the peers should treat this node as unreachable; see {@link StallTimeout}. */
    public boolean isStalled(boolean canPeersTakeOver) {
        return isRefusingEntries || getPendingSyncNanos() > stallTimeout.getNanos(canPeersTakeOver);
    }

    /** Returns the longest time that an append has taken since the previous call, or is still taking. */
    public long takeMaxSyncNanos() {
        long nanos = Math.max(maxSyncNanos, getPendingSyncNanos());
        maxSyncNanos = 0;
        return nanos;
    }

    public DiskSpace getDiskSpace() {
        return logStore.getDiskSpace();
    }

    /** Runs {@code task} once every record appended so far is durable. */
    public void runWhenDurable(Runnable task) {
        callbacks.add(task);
        flushRequester.run();
    }

    /** Returns how many entries were replayed or appended. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Returns {@link #getEntryCount} without the key ticks, which hold no data of a client. */
    long getNonTickEntryCount() {
        return entryCount - keyTickCount;
    }

    /** Reads the entries of a replayed record again. */
    public LogSlice readSlice(long address) {
        if (lastReadSlice == null || address != lastReadAddress) {
            lastReadSlice = ((EntriesAppended) WalCodec.decode(logStore.readRecord(address))).slice();
            lastReadAddress = address;
        }
        return lastReadSlice;
    }

    public TemporaryFile createTemporaryFile() {
        return logStore.createTemporaryFile();
    }

    /** See {@link LogStore#mapTemporaryFile}. */
    public LongBuffer mapTemporaryFile(int longCount) {
        return logStore.mapTemporaryFile(longCount);
    }

    private long getPendingSyncNanos() {
        return appendStartNanos.isEmpty() ? 0 : nanoClock.getAsLong() - appendStartNanos.getFirst();
    }

    private void addRecord(WalRecord record) {
        ByteBuf encoded = WalCodec.encode(record);
        countEntries(record);
        appendedBytes += encoded.readableBytes();
        records.add(encoded);
    }

    private void countEntries(WalRecord record) {
        if (record instanceof EntriesAppended appended) {
            entryCount += appended.slice().entries().size();
            for (Entry entry : appended.slice().entries()) {
                byte[] command = entry.command();
                if (command.length >= Character.BYTES
                        && ByteBuffer.wrap(command).getChar() == KEY_TICK_TAG) {
                    keyTickCount++;
                }
            }
        }
    }

    private void requireSequence(long sequence) {
        requiredSequence = Math.max(requiredSequence, sequence);
        writeWatermark();
    }

    private void writeWatermark() {
        if (isRestartMemoryAttached) {
            // Until the first append has stored that the log is old, the watermark must stay ahead of it.
            long claimedSequence = isBehindWatermark ? Math.max(1, durableSequence) : durableSequence;
            restartMemory.writeWatermark(new Watermark(
                    nonce,
                    Math.max(requiredSequence, termSequence),
                    claimedSequence,
                    lineageId,
                    Math.max(epoch, laterEpoch),
                    requiredSequence,
                    List.copyOf(unsyncedTerms.values())));
        }
    }

    private Verification verifyReplay(Watermark watermark) {
        if (lastReplayedAppend == null || lastReplayedAppend.nonce() != watermark.nonce()) {
            return watermark.durableSequence() > 0 ? Verification.REPLACED : Verification.UNKNOWN;
        }
        if (lastReplayedAppend.sequence() >= watermark.baseSequence()) {
            return Verification.CURRENT;
        }
        return lastReplayedAppend.sequence() < watermark.durableSequence()
                ? Verification.TRUNCATED
                : Verification.UNKNOWN;
    }
}
