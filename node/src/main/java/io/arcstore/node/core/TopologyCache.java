package io.arcstore.node.core;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.port.Transport;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.node.store.StoredMetadata;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.FormatVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed topology that this node has seen. It is stored before anything that depends on it, in the same
 * ordered store, so after a crash it is never older than the replicas.
 */
public final class TopologyCache {
    private final BufferedStore store;
    private final Transport transport;
    private final List<Consumer<TopologyDelta>> listeners = new ArrayList<>();
    private volatile @Nullable Topology topology;
    private int durableRequiredVersion;
    private int tokenFlushCount;
    private boolean isFlushingMembers;
    private boolean hasUnflushedMembers;

    public TopologyCache(BufferedStore store, Transport transport) {
        this.store = store;
        this.transport = transport;
    }

    /** Encodes everything of {@code whole} except its placements. */
    public static byte[] encodeHeader(Topology whole) {
        return Codec.of(TopologyDelta.class)
                .encode(new TopologyDelta(whole.getClusterId(), 0, whole.getEpoch(), whole.getCluster(), List.of()));
    }

    public static byte[] encodePlacement(Placement placement) {
        return Codec.of(Placement.class).encode(placement);
    }

    /** Decodes a whole topology from its encoded header, followed by its encoded placements. */
    public static TopologyDelta decodeTopology(List<byte[]> values) {
        TopologyDelta header = Codec.of(TopologyDelta.class).decode(values.getFirst());
        List<Placement> placements =
                values.stream().skip(1).map(Codec.of(Placement.class)::decode).toList();
        return new TopologyDelta(header.clusterId(), 0, header.epoch(), header.cluster(), placements);
    }

    public void load(StoredMetadata metadata) {
        List<byte[]> values = metadata.getValues(MetadataKind.TOPOLOGY);
        if (!values.isEmpty()) {
            topology = Topology.create(decodeTopology(values));
            getVersion().checkRelease(Release.CURRENT);
            durableRequiredVersion = getVersion().required();
            publishAddresses();
        }
    }

    /** Makes earlier releases refuse a disk that {@link ClusterVersion#admitsUnsupportedReleases}. No member may run one any more. */
    public void recordFullStop() {
        if (topology != null && getVersion().admitsUnsupportedReleases()) {
            TopologyDelta whole = excludeOldReleases(topology.getDeltaSince(0));
            topology = Topology.create(whole);
            storeAndPublish(topology, whole, /* changesTokens= */ false);
        }
    }

    /** Adds a listener that receives each delta after it is adopted. */
    public void addListener(Consumer<TopologyDelta> listener) {
        listeners.add(listener);
    }

    /** Any thread may call it. */
    public @Nullable Topology find() {
        return topology;
    }

    public Topology get() {
        return Objects.requireNonNull(topology, "the node belongs to no cluster");
    }

    public ClusterVersion getVersion() {
        return get().getCluster().getVersion();
    }

    /** Returns the format version below which a release refuses the disk of this node, even after a crash. */
    public int getDurableRequiredVersion() {
        return durableRequiredVersion;
    }

    /** Returns whether a crash would undo a change of the tokens. */
    public boolean hasUnflushedTokens() {
        return tokenFlushCount > 0;
    }

    public boolean isEnabled(Feature feature) {
        return get().isEnabled(feature);
    }

    /** Returns whether the cluster has enabled everything that the message or command {@code value} uses. */
    public boolean isEnabled(Object value) {
        return FormatVersions.isSupported(value, getVersion().enabled());
    }

    /** Adopts {@code delta} if it applies to the current topology. Throws, which stops the node, if it excludes this release. */
    public void adopt(TopologyDelta delta) {
        if (topology == null ? delta.baseEpoch() != 0 : !topology.canApply(delta)) {
            return;
        }
        if (topology == null) {
            Objects.requireNonNull(delta.cluster()).getVersion().checkJoin();
        }
        boolean changesTokens = topology != null
                && delta.cluster() != null
                && !delta.cluster().tokens().equals(topology.getCluster().tokens());
        boolean changesAutoRecovery = topology != null
                && delta.cluster() != null
                && delta.cluster().autoRecoveryDelayMillis()
                        != topology.getCluster().autoRecoveryDelayMillis();
        boolean addsMember = topology != null
                && delta.cluster() != null
                && countKnownNodes(delta.cluster()) > countKnownNodes(topology.getCluster());
        TopologyDelta upgraded = excludeOldReleases(delta);
        topology = topology == null ? Topology.create(upgraded) : topology.apply(upgraded);
        storeAndPublish(topology, upgraded, changesTokens);
        if (changesAutoRecovery) {
            // The setting applies after a power cut.
            store.flush(() -> {});
        }
        if (addsMember) {
            // After a power cut, a silent seed that the stored topology lacks is evidence of old disks.
            hasUnflushedMembers = true;
            flushMembers();
        }
    }

    private static int countKnownNodes(ClusterState cluster) {
        return cluster.members().size() + cluster.removedNodeIds().size();
    }

    /** The joins during one flush share the next. */
    private void flushMembers() {
        if (hasUnflushedMembers && !isFlushingMembers) {
            hasUnflushedMembers = false;
            isFlushingMembers = true;
            store.flush(() -> {
                isFlushingMembers = false;
                flushMembers();
            });
        }
    }

    /** The controller of a cluster that was stopped for its upgrade has the old version until its next change of the cluster state. */
    private static TopologyDelta excludeOldReleases(TopologyDelta delta) {
        ClusterState cluster = delta.cluster();
        return cluster != null && cluster.getVersion().admitsUnsupportedReleases()
                ? delta.withVersion(ClusterVersion.AFTER_FULL_STOP)
                : delta;
    }

    private void storeAndPublish(Topology topology, TopologyDelta delta, boolean changesTokens) {
        ClusterVersion version = getVersion();
        version.checkRelease(Release.CURRENT);
        store.putMetadata(MetadataKind.TOPOLOGY.createKey(0, 0), encodeHeader(topology));
        for (Placement placement : delta.placements()) {
            store.putMetadata(MetadataKind.TOPOLOGY.createKey(placement.arc().id(), 1), encodePlacement(placement));
        }
        List<History.Recovery> recoveries = topology.getCluster().recoveries();
        boolean hasRecovery = !recoveries.isEmpty() && recoveries.getLast().epoch() > delta.baseEpoch();
        if (hasRecovery
                || delta.placements().stream()
                        .anyMatch(placement -> placement.arc().id() == Arc.CONTROLLER_ID)) {
            // After a power cut, the controller recovers by the owners in this topology, and nobody can correct them.
            store.flush(() -> {});
        }
        if (changesTokens) {
            // After a crash, the node can serve without any peer that would tell it of the revocation again.
            tokenFlushCount++;
            store.flush(() -> tokenFlushCount--);
        }
        durableRequiredVersion = Math.min(durableRequiredVersion, version.required());
        if (version.required() > durableRequiredVersion) {
            store.flush(() -> durableRequiredVersion = Math.min(getVersion().required(), version.required()));
        }
        if (delta.cluster() != null) {
            publishAddresses();
        }
        listeners.forEach(listener -> listener.accept(delta));
    }

    private void publishAddresses() {
        get().getCluster().members().forEach(member -> transport.setAddress(member.id(), member.address()));
        get().getCluster().mapRemovedAddresses().forEach(transport::setAddress);
    }
}
