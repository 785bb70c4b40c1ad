package io.arcstore.server.gateway.json;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The result of {@code GET /v1/routes}: which nodes own the roots, by the first 32 bits of their hashes. */
public final class RouteFields {
    private static final long MAX_START = 0xFFFF_FFFFL;

    private record Route(List<String> owners, boolean isSplit) {}

    private RouteFields() {}

    /** {@code urlPrefix} precedes the address of each node. */
    public static void addRoutes(JsonWriter writer, Topology topology, String urlPrefix) {
        Map<String, Integer> indexesById = new HashMap<>();
        List<Member> members = topology.getCluster().members();
        members.forEach(member -> indexesById.put(member.id(), indexesById.size()));
        writer.addObjects(
                        "root_depths",
                        topology.getSettings().rootDepths().rules(),
                        rule -> writer.addString("first_segment", rule.firstSegment())
                                .addLong("depth", rule.depth()))
                .addStrings(
                        "urls",
                        members.stream()
                                .map(member -> urlPrefix + member.address())
                                .toList())
                .addObjects(
                        "routes",
                        computeRoutes(topology).entrySet(),
                        route -> writer.addLong("start", route.getKey())
                                .addIntegers(
                                        "owners",
                                        route.getValue().owners().stream()
                                                .map(indexesById::get)
                                                .filter(Objects::nonNull)
                                                .toList())
                                .addBoolean("is_split", route.getValue().isSplit()));
    }

    /** Adds the result of a gateway, whose clients may be unable to reach the nodes. */
    public static void addNoRoutes(JsonWriter writer) {
        writer.addStrings("root_depths", List.of())
                .addStrings("urls", List.of())
                .addStrings("routes", List.of());
    }

    private static SortedMap<Long, Route> computeRoutes(Topology topology) {
        SortedMap<Long, Route> routes = new TreeMap<>();
        Map<Long, Position> splitRoots = new HashMap<>();
        for (Arc arc : topology.getArcIndex().findOverlapping(Interval.ALL)) {
            Position start = arc.extent().interval().start();
            long shortHash = start.getRootHash() >>> Integer.SIZE;
            Position root = PositionCodec.findEnclosingRoot(start);
            if (root != null) {
                splitRoots.put(shortHash, root);
            }
            // A longer boundary follows the root with its hash.
            long firstHash = start.bytes().length > Position.HASH_BYTES ? shortHash + 1 : shortHash;
            if (firstHash <= MAX_START) {
                routes.put(firstHash, new Route(orderOwners(topology.getPlacement(arc.id())), false));
            }
        }
        splitRoots.forEach((shortHash, root) -> routes.put(
                shortHash,
                new Route(
                        topology.getArcIndex().findOverlapping(Interval.ofSubtree(root)).stream()
                                .flatMap(partition -> partition.owners().stream())
                                .distinct()
                                .toList(),
                        true)));
        return routes;
    }

    /** The preferred leader has the roots in its cache. The next owner varies by arc, so that the others share its calls. */
    private static List<String> orderOwners(Placement placement) {
        List<String> owners = new ArrayList<>(placement.arc().owners());
        Collections.rotate(owners, -Math.max(0, owners.indexOf(placement.preferredLeader())));
        Collections.rotate(
                owners.subList(1, owners.size()), Long.bitCount(placement.arc().id() - 1));
        return owners;
    }
}
