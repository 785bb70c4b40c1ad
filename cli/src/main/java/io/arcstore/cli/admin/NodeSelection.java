package io.arcstore.cli.admin;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.util.List;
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
        List<String> selected = topology.getCluster().members().stream()
                .filter(member -> selectsAll || member.zone().equals(zone))
                .map(Member::id)
                .toList();
        if (selected.isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "unknown zone " + zone);
        }
        return selected;
    }
}
