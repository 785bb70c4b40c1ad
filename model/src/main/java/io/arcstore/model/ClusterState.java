package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the topology that is not per arc.
 *
 * @param updatedEpoch the epoch that last changed this record
 * @param removedNodeIds identities that may never join again
 * @param drainedNodeIds the nodes named by the drain in force; empty when the cluster is not draining
 * @param isRebalancing set by a change of the members, until the planner finds nothing left to move
 * @param removedAddresses the address of each removed member, except for those that release 0.1.0 removed
 * @param joiningNodeIds the staying members that have joined or changed their weight since {@code isRebalancing} was set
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

        @OptionalField(13) @Since(ClusterState.JOINING_NODES_VERSION)
        List<String> joiningNodeIds) {
    private static final int JOINING_NODES_VERSION = 6;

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
                List.of());
    }

    public ClusterVersion getVersion() {
        return version == null ? ClusterVersion.INITIAL : version;
    }

    /** Returns whether the enabled format version has {@link #joiningNodeIds}. */
    public boolean canRecordJoiningNodes() {
        return getVersion().enabled() >= JOINING_NODES_VERSION;
    }

    public ClusterState withVersion(ClusterVersion newVersion) {
        return new ClusterState(
                updatedEpoch,
                settings,
                members,
                removedNodeIds,
                drainedNodeIds,
                isRebalancing,
                tokens,
                newVersion,
                recoveries,
                removedAddresses,
                joiningNodeIds);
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
        return new ClusterState(
                recovery.isForced() ? recovery.getFirstUnusedNumber() : recovery.epoch(),
                settings,
                members,
                removedNodeIds,
                drainedNodeIds,
                isRebalancing,
                tokens,
                version,
                Stream.concat(recoveries.stream(), Stream.of(recovery)).toList(),
                removedAddresses,
                joiningNodeIds);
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

    public boolean isDraining() {
        return !drainedNodeIds.isEmpty();
    }

    /** Returns this state with only {@code visibleDepths} and {@code visibleTokens}. */
    public ClusterState redactForClient(RootDepths visibleDepths, List<AccessToken> visibleTokens) {
        return new ClusterState(
                updatedEpoch,
                settings.withRootDepths(visibleDepths),
                members,
                removedNodeIds,
                drainedNodeIds,
                isRebalancing,
                visibleTokens,
                version,
                recoveries,
                removedAddresses,
                joiningNodeIds);
    }
}
