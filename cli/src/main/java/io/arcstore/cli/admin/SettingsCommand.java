package io.arcstore.cli.admin;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster set}. */
@Command(name = "set", description = "Change cluster settings at run time, and print all of them.")
public final class SettingsCommand extends AdminCommand {
    @Option(
            names = "--replication-factor",
            paramLabel = "R",
            description = "Copies of each document: 1, 3 or 5. 'cluster wait' returns when every arc has them.")
    private @Nullable Integer replicationFactor;

    @Option(
            names = "--migration-bytes-per-second",
            paramLabel = "BYTES",
            description = "The rate at which one node may receive replicas.")
    private @Nullable Long migrationBytesPerSecond;

    @Option(names = "--max-arc-bytes", paramLabel = "BYTES", description = "The size above which an arc is split.")
    private @Nullable Long maxArcBytes;

    @Option(
            names = "--rebuild-delay-millis",
            paramLabel = "MILLIS",
            description = "How long a node stays down before its replicas are rebuilt elsewhere.")
    private @Nullable Long rebuildDelayMillis;

    @Option(
            names = "--auto-recovery-delay-millis",
            paramLabel = "MILLIS",
            description = "How long a majority of rebooted owners waits for the others before their arc continues."
                    + " The default of 0 waits for 'cluster recover'. Set it only if no disk is ever restored"
                    + " from a copy: that can then lose acknowledged writes.")
    private @Nullable Long autoRecoveryDelayMillis;

    @Override
    int runCommand(ArcstoreClient client) {
        if (replicationFactor != null) {
            new ClusterScrub(client)
                    .requireReadableFiles(ControllerCalls.fetchLatestTopology(client), replicationFactor);
        }
        if (Stream.of(
                        migrationBytesPerSecond,
                        maxArcBytes,
                        rebuildDelayMillis,
                        replicationFactor,
                        autoRecoveryDelayMillis)
                .anyMatch(Objects::nonNull)) {
            ControllerCalls.callAtLatestEpoch(
                    client,
                    epoch -> new ControllerRequest.ChangeSettings(
                            migrationBytesPerSecond,
                            maxArcBytes,
                            rebuildDelayMillis,
                            replicationFactor,
                            epoch,
                            autoRecoveryDelayMillis),
                    ControllerResponse.Committed.class);
        }
        printSettings(ControllerCalls.fetchLatestTopology(client));
        return 0;
    }

    private void printSettings(Topology topology) {
        ClusterSettings settings = topology.getSettings();
        Map<String, Long> values = new LinkedHashMap<>();
        values.put("replication_factor", (long) settings.replicationFactor());
        values.put("migration_bytes_per_second", settings.migrationBytesPerSecond());
        values.put("max_arc_bytes", settings.maxArcBytes());
        values.put("rebuild_delay_millis", settings.rebuildDelayMillis());
        values.put("auto_recovery_delay_millis", topology.getCluster().autoRecoveryDelayMillis());
        Table table = new Table("SETTING", "VALUE");
        values.forEach((name, value) -> table.addRow(name, value));
        output.printResult(
                json -> values.forEach(json.addLong("epoch", topology.getEpoch())::addLong), table::toString);
    }
}
