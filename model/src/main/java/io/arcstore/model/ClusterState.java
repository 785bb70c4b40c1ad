package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the topology that is not per arc.
 *
 * @param updatedEpoch the epoch that last changed this record
 * @param removedNodeIds identities that may never join again
 * @param drainedNodeIds the nodes named by the drain in force; empty when the cluster is not draining
 * @param isRebalancing set by a change of the members or the return of an evacuated one, until the planner finds nothing left to move
 * @param removedAddresses the address of each removed member, except for those that release 0.1.0 removed
 * @param joiningNodeIds the staying members that have joined or changed their weight since {@code isRebalancing} was set
 * @param maintenances at most one for each member
 * @param failedNodeIds the members whose rebuild an operator has requested, until they return
 * @param autoRecoveryDelayMillis how long a majority of rebooted owners waits for the others before their arc continues by itself, or 0
 *     for never. It gains the arcs of a machine that stays down after a power cut. It is 0 by default, because one old disk in that
 *     majority then loses acknowledged writes. Set it only if no disk is ever restored; see journal/power-cut-without-an-owner.md.
 * @param evacuatedNodeIds the members that have failed, so that their replicas may have moved, until the planner can give them their share again
 */
public record ClusterState(
        long updatedEpoch,
        ClusterSettings settings,
        List<Member> members,
        List<String> removedNodeIds,
        List<String> drainedNodeIds,
        boolean isRebalancing,
        List<AccessToken> tokens,
        @OptionalField(1) @Nullable ClusterVersion version,
        @OptionalField(11) List<History.Recovery> recoveries,
        @OptionalField(12) List<String> removedAddresses,
        @OptionalField(13) List<String> joiningNodeIds,
        @OptionalField(26) @Since(Feature.FEEDS) @Nullable ChangeConsumers changeConsumers,
        @OptionalField(20) @Since(Feature.MAINTENANCE) List<Maintenance> maintenances,
        @OptionalField(21) @Since(Feature.MAINTENANCE) List<String> failedNodeIds,

        @OptionalField(22) @Since(Feature.PROVISIONAL_RECOVERY)
        long autoRecoveryDelayMillis,

        @OptionalField(40) @Since(Feature.INDEXES) @Nullable IndexCatalog indexCatalog,
        @OptionalField(45) @Since(Feature.RESTORE_RUNS) List<RestoreRun> restores,
        @OptionalField(46) @Since(Feature.MAINTENANCE) List<String> evacuatedNodeIds) {
    /** Creates the state of a new cluster. */
    public ClusterState(
            long updatedEpoch,
            ClusterSettings settings,
            List<Member> members,
            List<String> removedNodeIds,
            List<String> drainedNodeIds) {
        this(
                updatedEpoch,
                settings,
                members,
                removedNodeIds,
                drainedNodeIds,
                false,
                List.of(),
                ClusterVersion.of(Release.CURRENT),
                List.of(),
                List.of(),
                List.of(),
                null,
                List.of(),
                List.of(),
                0,
                null,
                List.of(),
                List.of());
    }

    /** Returns this state with the components that {@code edit} assigns. */
    public ClusterState copyWith(Consumer<Builder> edit) {
        Builder builder = new Builder(this);
        edit.accept(builder);
        return builder.build();
    }

    public ClusterVersion getVersion() {
        return version == null ? ClusterVersion.INITIAL : version;
    }

    public ClusterState withUpdatedEpoch(long newEpoch) {
        return copyWith(copy -> copy.updatedEpoch = newEpoch);
    }

    public ClusterState withVersion(ClusterVersion newVersion) {
        return copyWith(copy -> copy.version = newVersion);
    }

    /** Returns the last recovery that an operator has forced, or null. */
    public History.@Nullable Recovery findLastOverride() {
        for (int index = recoveries.size() - 1; index >= 0; index--) {
            if (recoveries.get(index).isForced()) {
                return recoveries.get(index);
            }
        }
        return null;
    }

    /** An override skips the epochs that it may have lost, since arcs, clients and delayed requests can still hold those. */
    public ClusterState withRecovery(History.Recovery recovery) {
        return copyWith(copy -> {
            copy.updatedEpoch = recovery.isForced() ? recovery.getFirstUnusedNumber() : recovery.epoch();
            copy.recoveries =
                    Stream.concat(recoveries.stream(), Stream.of(recovery)).toList();
        });
    }

    /** Returns the addresses of the removed members by their ids, except for those that a member has taken over. */
    public Map<String, String> mapRemovedAddresses() {
        Map<String, String> addresses = new LinkedHashMap<>();
        int firstIndex = removedNodeIds.size() - removedAddresses.size();
        for (int index = 0; index < removedAddresses.size(); index++) {
            addresses.put(removedNodeIds.get(firstIndex + index), removedAddresses.get(index));
        }
        addresses.values().removeAll(members.stream().map(Member::address).toList());
        return addresses;
    }

    /** Returns whether a current or a removed member has {@code address}. */
    public boolean listsAddress(String address) {
        return removedAddresses.contains(address)
                || members.stream().anyMatch(member -> member.address().equals(address));
    }

    public List<String> listMaintenanceNodeIds() {
        return maintenances.stream().map(Maintenance::nodeId).toList();
    }

    /** Returns the evacuated members that get replicas as soon as they run. */
    public List<String> listEvacuatedNodeIdsOutsideMaintenance() {
        List<String> maintenanceNodeIds = listMaintenanceNodeIds();
        return evacuatedNodeIds.stream()
                .filter(nodeId -> !maintenanceNodeIds.contains(nodeId))
                .toList();
    }

    public ChangeConsumers getChangeConsumers() {
        return changeConsumers == null ? ChangeConsumers.NONE : changeConsumers;
    }

    public IndexCatalog getIndexCatalog() {
        return indexCatalog == null ? IndexCatalog.NONE : indexCatalog;
    }

    /** Returns the first epoch after the last override, or 0. */
    public long getOverrideEpoch() {
        History.Recovery override = findLastOverride();
        return override == null ? 0 : override.getFirstUnusedNumber();
    }

    /** Returns the {@link CaptureSettings#epoch}. An override raises it, since arcs can hold settings of the epochs that it has lost. */
    public long getCaptureEpoch() {
        return Math.max(getChangeConsumers().epoch(), getOverrideEpoch());
    }

    public boolean hasRestore(long restoreId) {
        return restores.stream().anyMatch(run -> run.id() == restoreId);
    }

    /** Returns the epoch of the indexes that the arcs maintain. An override raises it, as it does {@link #getCaptureEpoch}. */
    public long getIndexEpoch() {
        return Math.max(getIndexCatalog().epoch(), getOverrideEpoch());
    }

    public boolean isDraining() {
        return !drainedNodeIds.isEmpty();
    }

    /** Returns this state with only {@code visibleDepths}, {@code visibleTokens} and the indexes that pass {@code isPatternVisible}, which is null for all. */
    public ClusterState redactForClient(
            RootDepths visibleDepths,
            List<AccessToken> visibleTokens,
            @Nullable Predicate<CoordinatePattern> isPatternVisible) {
        return copyWith(copy -> {
            copy.settings = settings.withRootDepths(visibleDepths);
            copy.tokens = visibleTokens;
            copy.changeConsumers = null;
            copy.indexCatalog = indexCatalog == null || isPatternVisible == null
                    ? indexCatalog
                    : indexCatalog.limitByPrefixes(isPatternVisible);
            copy.restores = List.of();
        });
    }

    /** A mutable copy of the components. */
    public static final class Builder {
        public long updatedEpoch;
        public ClusterSettings settings;
        public List<Member> members;
        public List<String> removedNodeIds;
        public List<String> drainedNodeIds;
        public boolean isRebalancing;
        public List<AccessToken> tokens;
        public @Nullable ClusterVersion version;
        public List<History.Recovery> recoveries;
        public List<String> removedAddresses;
        public List<String> joiningNodeIds;
        public @Nullable ChangeConsumers changeConsumers;
        public List<Maintenance> maintenances;
        public List<String> failedNodeIds;
        public long autoRecoveryDelayMillis;
        public @Nullable IndexCatalog indexCatalog;
        public List<RestoreRun> restores;
        public List<String> evacuatedNodeIds;

        public Builder(ClusterState state) {
            updatedEpoch = state.updatedEpoch;
            settings = state.settings;
            members = state.members;
            removedNodeIds = state.removedNodeIds;
            drainedNodeIds = state.drainedNodeIds;
            isRebalancing = state.isRebalancing;
            tokens = state.tokens;
            version = state.version;
            recoveries = state.recoveries;
            removedAddresses = state.removedAddresses;
            joiningNodeIds = state.joiningNodeIds;
            changeConsumers = state.changeConsumers;
            maintenances = state.maintenances;
            failedNodeIds = state.failedNodeIds;
            autoRecoveryDelayMillis = state.autoRecoveryDelayMillis;
            indexCatalog = state.indexCatalog;
            restores = state.restores;
            evacuatedNodeIds = state.evacuatedNodeIds;
        }

        public ClusterState build() {
            return new ClusterState(
                    updatedEpoch,
                    settings,
                    members,
                    removedNodeIds,
                    drainedNodeIds,
                    isRebalancing,
                    tokens,
                    version,
                    recoveries,
                    removedAddresses,
                    joiningNodeIds,
                    changeConsumers,
                    maintenances,
                    failedNodeIds,
                    autoRecoveryDelayMillis,
                    indexCatalog,
                    restores,
                    evacuatedNodeIds);
        }
    }
}
