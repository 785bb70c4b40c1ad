package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.model.SavedFile;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The files in which the nodes have saved what overrides dropped, and the nodes that have not listed theirs. */
record SavedFileReport(List<NodeFile> files, List<String> unlistedNodeIds) {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

    record NodeFile(String nodeId, SavedFile file) {}

    SavedFileReport(List<NodeFile> files) {
        this(files, List.of());
    }

    /**
     * Asks every reachable node.
     *
     * @param initialTopology the topology from before the override, which can complete the removal of a node that has saved files
     */
    static SavedFileReport collectFiles(ArcstoreClient client, Topology initialTopology) {
        List<NodeFile> files = new ArrayList<>();
        List<String> unlistedNodeIds = new ArrayList<>();
        ClusterStatus status = client.getStatus();
        for (NodeReport node : status.nodes()) {
            String nodeId = node.member().id();
            Response response = node.isReachable()
                    ? client.callNode(nodeId, new ScrubRequest.ListSavedFiles(), CALL_TIMEOUT)
                    : null;
            if (response instanceof RepairResponse.SavedFileList list) {
                list.files().forEach(file -> files.add(new NodeFile(nodeId, file)));
            } else {
                unlistedNodeIds.add(nodeId);
            }
        }
        initialTopology.getCluster().members().stream()
                .map(Member::id)
                .filter(nodeId -> status.topology().findMember(nodeId) == null)
                .forEach(unlistedNodeIds::add);
        return new SavedFileReport(files, unlistedNodeIds);
    }

    JsonWriter addFields(JsonWriter json) {
        return json.addStrings("nodes_with_unlisted_files", unlistedNodeIds)
                .addObjects(
                        "saved_files",
                        files,
                        saved -> json.addString("node", saved.nodeId())
                                .addString("path", saved.file().path())
                                .addLong("record_count", saved.file().recordCount()));
    }

    /** Returns lines that each start with a line break, or nothing if no node can have a file. */
    String formatLines() {
        return formatFiles()
                + (unlistedNodeIds.isEmpty()
                        ? ""
                        : "\nThese nodes have not listed their saved files, so check saved/ in their data directories: "
                                + String.join(", ", unlistedNodeIds));
    }

    private String formatFiles() {
        if (files.isEmpty()) {
            return "";
        }
        return "\nSaved "
                + files.stream().mapToLong(saved -> saved.file().recordCount()).sum()
                + " readable records. One can be older than the present document."
                + " Select among them with 'arcstore saved compare', as 'Saved files' in docs/operating/damage.md describes:"
                + files.stream()
                        .map(saved -> "\n  " + saved.file().recordCount() + " on " + saved.nodeId() + " in "
                                + saved.file().path())
                        .collect(Collectors.joining());
    }
}
