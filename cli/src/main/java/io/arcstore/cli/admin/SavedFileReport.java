package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.model.SavedFile;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ScrubRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The files in which the nodes have saved what overrides dropped. */
record SavedFileReport(List<NodeFile> files) {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

    record NodeFile(String nodeId, SavedFile file) {}

    /** Asks every reachable node. One of an earlier release saves nothing. */
    static SavedFileReport collectFiles(ArcstoreClient client) {
        List<NodeFile> files = new ArrayList<>();
        for (NodeReport node : client.getStatus().nodes()) {
            String nodeId = node.member().id();
            if (node.isReachable()
                    && client.callNode(nodeId, new ScrubRequest.ListSavedFiles(), CALL_TIMEOUT)
                            instanceof RepairResponse.SavedFileList list) {
                list.files().forEach(file -> files.add(new NodeFile(nodeId, file)));
            }
        }
        return new SavedFileReport(files);
    }

    JsonWriter addFields(JsonWriter json) {
        return json.addObjects(
                "saved_files",
                files,
                saved -> json.addString("node", saved.nodeId())
                        .addString("path", saved.file().path())
                        .addLong("record_count", saved.file().recordCount()));
    }

    /** Returns lines that each start with a line break, or nothing without files. */
    String formatLines() {
        if (files.isEmpty()) {
            return "";
        }
        return "\nSaved "
                + files.stream().mapToLong(saved -> saved.file().recordCount()).sum()
                + " readable records. They can be outdated, so check them before 'arcstore import', and then delete the files:"
                + files.stream()
                        .map(saved -> "\n  " + saved.file().recordCount() + " on " + saved.nodeId() + " in "
                                + saved.file().path())
                        .collect(Collectors.joining());
    }
}
