package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.History;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.SignedHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The topology, overlaid with newer descriptors from the nodes. For each position the highest revision wins, so routing
 * follows splits and moves that the controller has not published yet.
 *
 * <p>An arc only ever narrows. So the newest descriptor for a position is the topology's, a later one with the same id,
 * or one whose id the topology does not list.
 */
final class RouteTable {
    private final List<String> seeds;
    private final WriteFrequencies writeFrequencies = new WriteFrequencies();
    private final SeenPositions seenPositions;
    private final Map<Long, Route> routes = new HashMap<>();
    private final List<Arc> unlistedArcs = new ArrayList<>();
    private final Map<String, Peer> peersByAddress = new LinkedHashMap<>();
    private @Nullable Topology topology;
    private @Nullable SignedHistory signedHistory;

    /** The cluster of the first topology, or null if the seeds decide. */
    @Nullable
    String expectedClusterId;

    /** The node in whose process the router runs, or null. */
    @Nullable
    String localNodeId;

    /** The voter that the router of a node has probed last, or null. */
    @Nullable
    Peer lastLocalVoter;

    /** Supplies the scope of the running call. */
    Supplier<@Nullable CallScope> scopeSupplier = () -> null;

    RouteTable(List<String> seeds, SeenPositions seenPositions) {
        this.seeds = List.copyOf(seeds);
        this.seenPositions = seenPositions;
    }

    WriteFrequencies getWriteFrequencies() {
        return writeFrequencies;
    }

    /** Returns the positions of the caller of the running call. */
    SeenPositions getSeenPositions() {
        CallScope scope = scopeSupplier.get();
        return scope == null ? seenPositions : scope.getPositions();
    }

    /** See {@link CallScope#checkOwner}. */
    void checkOwner(Position root) {
        CallScope scope = scopeSupplier.get();
        if (scope != null) {
            scope.checkOwner(this, root);
        }
    }

    boolean isLocal(Peer peer) {
        return localNodeId != null && localNodeId.equals(peer.nodeId);
    }

    /** Returns the local node if it owns the arc of {@code route}, and otherwise null. */
    @Nullable
    Peer findLocalOwner(Route route) {
        if (localNodeId != null && route.arc.owners().contains(localNodeId)) {
            for (Peer peer : getCandidates(route)) {
                if (isLocal(peer)) {
                    return peer;
                }
            }
        }
        return null;
    }

    @Nullable
    Topology findTopology() {
        return topology;
    }

    Topology getTopology() {
        return Objects.requireNonNull(topology, "the router has no topology yet");
    }

    long getEpoch() {
        return topology == null ? 0 : topology.getEpoch();
    }

    /** Creates a request that a node on a fork of the known history answers with its whole topology. */
    Request createTopologyRequest() {
        return new Request.GetTopology(
                getEpoch(), topology == null ? null : topology.getHistory().getRecoveryId());
    }

    /** Applies {@code delta} if it continues the known history, or is the whole topology of one that overrides it. */
    void applyDelta(TopologyDelta delta) {
        if (topology == null || (delta.baseEpoch() == 0 && topology.divergesFrom(delta))) {
            adoptTopology(Topology.create(delta));
        } else if (topology.canApply(delta)) {
            adoptTopology(topology.apply(delta));
        }
    }

    /** Returns why {@code peer}, which has named {@code clusterId} and {@code history}, cannot be used, or null. */
    @Nullable
    String describeMismatch(Peer peer, String clusterId, @Nullable History history) {
        Topology known = getTopology();
        if (!clusterId.equals(known.getClusterId())) {
            return peer + " belongs to cluster " + clusterId + ", not " + known.getClusterId();
        }
        return history != null && history.divergesFrom(known.getHistory())
                ? peer + " is on a history of the cluster that lacks epoch " + known.getEpoch()
                        + " as this client has seen it; restart the client if that history is the valid one"
                : null;
    }

    /** A {@code candidate} that {@code isFresh} also replaces one of the same epoch, whose root token may have been retired. */
    void offerSignedHistory(SignedHistory candidate, boolean isFresh) {
        if (topology != null && candidate.clusterId().equals(topology.getClusterId())) {
            seenPositions.observeHistory(candidate.history());
        }
        SignedHistory current = topology == null ? null : findSignedHistory();
        long minEpoch = current == null ? 0 : current.history().epoch() + (isFresh ? 0 : 1);
        if (candidate.history().epoch() >= minEpoch && isOnHistory(candidate.clusterId(), candidate.history())) {
            signedHistory = candidate;
        }
    }

    @Nullable
    SignedHistory findSignedHistory() {
        return signedHistory != null && isOnHistory(signedHistory.clusterId(), signedHistory.history())
                ? signedHistory
                : null;
    }

    void adoptTopology(Topology newTopology) {
        if (topology != null
                && newTopology.getClusterId().equals(topology.getClusterId())
                && !newTopology.isNewerThan(topology)) {
            return;
        }
        if (!isOnHistory(newTopology.getClusterId(), newTopology.getHistory())) {
            routes.clear();
            unlistedArcs.clear();
        }
        if (topology != null && !newTopology.getClusterId().equals(topology.getClusterId())) {
            seenPositions.clear();
        }
        seenPositions.observeHistory(newTopology.getHistory());
        topology = newTopology;
        Set<String> addresses = new HashSet<>(seeds);
        for (Member member : newTopology.getCluster().members()) {
            addresses.add(member.address());
            getPeer(member.address()).nodeId = member.id();
        }
        peersByAddress.keySet().retainAll(addresses);
        routes.values().forEach(this::updateFromTopology);
        unlistedArcs.removeIf(arc -> newTopology.findPlacement(arc.id()) != null);
    }

    void learnDescriptor(Arc arc) {
        getRoute(arc).updateDescriptor(arc);
        if (getTopology().findPlacement(arc.id()) == null && !unlistedArcs.contains(arc)) {
            unlistedArcs.add(arc);
        }
    }

    Route getRoute(Arc arc) {
        Route route = routes.get(arc.id());
        if (route == null) {
            route = new Route(arc);
            updateFromTopology(route);
            routes.put(arc.id(), route);
        }
        return route;
    }

    /** Returns the arc of a document position, or of {@link Position#MAX} for the controller. */
    Arc getContaining(Position position) {
        return Objects.requireNonNull(findContaining(position), () -> "no arc contains position " + position);
    }

    /** Returns the arc that encloses every one of {@code items}, of which there is at least one, or null. */
    <T> @Nullable Arc findEnclosing(List<T> items, Function<T, Interval> getInterval) {
        Arc arc = findContaining(getInterval.apply(items.get(0)).start());
        if (arc == null) {
            return null;
        }
        for (T item : items) {
            if (!arc.extent().encloses(getInterval.apply(item))) {
                return null;
            }
        }
        return arc;
    }

    /** Returns the arc whose interval contains {@code boundary} and that is either unstriped or stripe {@code index}. */
    Arc getStripe(Position boundary, int index) {
        Predicate<Extent> isMatch = extent -> {
            Stripe stripe = extent.stripe();
            return extent.interval().contains(boundary) && (stripe == null || stripe.index() == index);
        };
        // The interval reaches past the root, so that the index returns every stripe.
        long hash = boundary.getRootHash();
        Interval rest = new Interval(boundary, hash == -1 ? Position.MAX : Position.fromHash(hash + 1));
        Arc listed = getTopology().getArcIndex().findOverlapping(rest).stream()
                .filter(arc -> isMatch.test(arc.extent()))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException("no arc has stripe " + index + " at position " + boundary));
        return selectNewest(listed, isMatch);
    }

    /** Returns disjoint descriptors, by start position. They leave a gap while only some child arcs of a split are known. */
    List<Arc> findOverlapping(Interval interval) {
        List<Arc> overlapping = getTopology().getArcIndex().findOverlapping(interval);
        if (unlistedArcs.isEmpty() && overlapping.size() == 1) {
            Arc arc = getRoute(overlapping.get(0)).arc;
            return arc.extent().overlaps(interval) ? List.of(arc) : List.of();
        }
        List<Arc> unlisted =
                unlistedArcs.stream().map(arc -> getRoute(arc).arc).distinct().toList();
        Stream<Arc> listed = overlapping.stream().map(arc -> getRoute(arc).arc);
        return Stream.concat(listed, unlisted.stream())
                .filter(arc -> arc.extent().overlaps(interval))
                .filter(arc -> unlisted.stream()
                        .noneMatch(other -> other.revision() > arc.revision()
                                && other.extent().overlaps(arc.extent())))
                .sorted(Comparator.comparing(
                                (Arc arc) -> arc.extent().interval().start())
                        .thenComparingLong(Arc::id))
                .toList();
    }

    /** Returns the one of {@link #findOverlapping} that contains {@code position}, or null. */
    @Nullable
    Arc findCurrentContaining(Position position) {
        Arc listed = unlistedArcs.isEmpty() ? getTopology().getArcIndex().findContaining(position) : null;
        if (listed != null && getRoute(listed).arc.revision() == listed.revision()) {
            return listed;
        }
        return findOverlapping(Interval.ofDocument(position)).stream()
                .filter(arc -> arc.extent().contains(position))
                .findFirst()
                .orElse(null);
    }

    /** Like {@link #findOverlapping}, but returns null if the descriptors leave a gap. */
    @Nullable
    List<Arc> findCovering(Interval interval) {
        List<Arc> childArcs = findOverlapping(interval);
        for (int stripeIndex = 0; stripeIndex < Stripe.MAX_COUNT; stripeIndex++) {
            if (!coversInterval(childArcs, stripeIndex, interval)) {
                return null;
            }
        }
        return childArcs;
    }

    List<Peer> getCandidates(Route route) {
        if (route.candidates == null) {
            Placement placement = getTopology().findPlacement(route.arc.id());
            List<String> involvedNodes = placement == null ? List.of() : placement.getInvolvedNodes();
            route.candidates = Stream.concat(route.arc.owners().stream(), involvedNodes.stream())
                    .distinct()
                    .map(this::findMemberPeer)
                    .filter(Objects::nonNull)
                    .toList();
        }
        return route.candidates;
    }

    /**
     * Returns the candidates with the preferred leader first. The order does not follow elections and is the same in all
     * clients, so a root stays in one cache. It varies by arc, so that the other owners share the reads of an avoided node.
     */
    List<Peer> getReadOrder(Route route) {
        if (route.readOrder == null) {
            List<Peer> peers = new ArrayList<>(getCandidates(route));
            List<Peer> owners =
                    peers.subList(0, Math.min(peers.size(), route.arc.owners().size()));
            int firstIndex = owners.indexOf(
                    findMemberPeer(route.preferredLeader == null ? route.leader : route.preferredLeader));
            Collections.rotate(owners, -Math.max(0, firstIndex));
            if (owners.size() > 2) {
                Collections.rotate(owners.subList(1, owners.size()), Long.bitCount(route.arc.id() - 1));
            }
            route.readOrder = peers;
        }
        return route.readOrder;
    }

    Peer getPeer(String address) {
        return peersByAddress.computeIfAbsent(address, Peer::new);
    }

    @Nullable
    Peer findMemberPeer(@Nullable String nodeId) {
        Member member = topology == null || nodeId == null ? null : topology.findMember(nodeId);
        return member == null ? null : getPeer(member.address());
    }

    /** Returns the members and the seeds, in a new list. */
    List<Peer> listPeers() {
        Stream<String> members = topology == null
                ? Stream.empty()
                : topology.getCluster().members().stream().map(Member::address);
        return Stream.concat(members, seeds.stream())
                .distinct()
                .map(this::getPeer)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private boolean isOnHistory(String clusterId, History history) {
        return topology == null
                || (clusterId.equals(topology.getClusterId()) && !history.divergesFrom(topology.getHistory()));
    }

    private static boolean coversInterval(List<Arc> childArcs, int stripeIndex, Interval interval) {
        Position coveredEnd = interval.start();
        for (Arc childArc : childArcs) {
            Stripe stripe = childArc.extent().stripe();
            if ((stripe == null || stripe.index() == stripeIndex % stripe.count())
                    && childArc.extent().interval().contains(coveredEnd)) {
                coveredEnd = childArc.extent().interval().end();
            }
        }
        return !coveredEnd.isBefore(interval.end());
    }

    private @Nullable Arc findContaining(Position position) {
        Arc listed = getTopology().getArcIndex().findContaining(position);
        return listed == null ? null : selectNewest(listed, extent -> extent.contains(position));
    }

    private Arc selectNewest(Arc listed, Predicate<Extent> isMatch) {
        Arc sameId = getRoute(listed).arc;
        Arc newest = sameId.revision() > listed.revision() && isMatch.test(sameId.extent()) ? sameId : listed;
        for (Arc arc : unlistedArcs) {
            if (arc.revision() > newest.revision() && isMatch.test(arc.extent())) {
                newest = arc;
            }
        }
        return newest;
    }

    private void updateFromTopology(Route route) {
        route.candidates = null;
        route.readOrder = null;
        Placement placement = getTopology().findPlacement(route.arc.id());
        if (placement == null) {
            return;
        }
        route.updateDescriptor(placement.arc());
        // At the end of a move, a hint can name the outgoing leader after the descriptor has dropped it.
        if (route.leader != null
                && !route.arc.owners().contains(route.leader)
                && !placement.getInvolvedNodes().contains(route.leader)) {
            route.setLeader(null);
        }
        String preferredLeader = placement.preferredLeader();
        if (!preferredLeader.equals(route.preferredLeader) && route.arc.owners().contains(preferredLeader)) {
            route.preferredLeader = preferredLeader;
            route.setLeader(preferredLeader);
        }
    }
}
