package io.arcstore.cli.admin;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An exclusive picocli argument group that names some nodes, a zone, or all nodes. */
final class NodeSelection {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes.")
    private @Nullable List<String> nodeIds;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Every node of a zone.")
    private @Nullable String zone;

    @Option(names = "--all", description = "Every node.")
    private boolean selectsAll;

    /** Returns at least one member id, or throws {@link ArcstoreException}. */
    List<String> resolveNodeIds(Topology topology) {
        if (nodeIds != null) {
            nodeIds.forEach(topology::getMember);
            return nodeIds;
        }
        return selectsAll
                ? topology.getCluster().members().stream().map(Member::id).toList()
                : listZoneNodeIds(topology, Objects.requireNonNull(zone));
    }

    /** Returns at least one member id, or throws {@link ArcstoreException}. */
    static List<String> listZoneNodeIds(Topology topology, String zoneName) {
        List<String> zoneNodeIds = topology.getCluster().members().stream()
                .filter(member -> member.zone().equals(zoneName))
                .map(Member::id)
                .toList();
        if (zoneNodeIds.isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "unknown zone " + zoneName);
        }
        return zoneNodeIds;
    }
}
