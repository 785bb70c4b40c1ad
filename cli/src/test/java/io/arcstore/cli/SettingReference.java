package io.arcstore.cli;

import static java.util.stream.Collectors.joining;

import io.arcstore.cli.admin.SettingsCommand;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ClusterSettings;
import io.arcstore.storage.api.ErasureDeadline;
import java.lang.reflect.Field;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Renders {@code docs/reference/settings.md} from the options of {@code cluster set} and the defaults in the code. */
final class SettingReference {
    private SettingReference() {}

    static String renderPage() {
        String clusterRows = CommandSpec.forAnnotatedObject(new SettingsCommand()).options().stream()
                .filter(option -> option.userObject() instanceof Field field
                        && field.getDeclaringClass() == SettingsCommand.class)
                .map(option -> "| `%s` | %d | %s |"
                        .formatted(option.longestName(), getDefault(option), String.join(" ", option.description())))
                .collect(joining("\n"));
        ClientOptions client = ClientOptions.of(List.of("127.0.0.1:7401"), "unused");
        return """
            # Settings

            `scripts/update-reference` generates this page. Arcstore has no configuration file. A process takes the options of
            [`node run`](commands.md#arcstore-node-run) or [`gateway run`](commands.md#arcstore-gateway-run), and the cluster stores the settings that all nodes share.

            ## Cluster settings

            `arcstore cluster set` prints these settings, and changes them without a restart.

            | Option | Default | Meaning |
            |---|---|---|
            %s

            - A cluster that was created as one node without `--replication-factor` has the factor 1, and goes to 3 when its third node joins. An explicit factor stays.
            - The migration rate counts uncompressed bytes, including those that a returning node compares and keeps. [Migration](membership.md#the-rate-of-a-migration) says when a node stays below it.
            - `--max-arc-bytes` applies within the [limit on replicas](limits.md#cluster).
            - The rebuild delay is in effect at least 6 s, and a failover of the controller restarts it.
            - `--root-depth` is fixed when [`cluster init`](commands.md#arcstore-cluster-init) or [`cluster start`](commands.md#arcstore-cluster-start) creates the cluster.

            ## Environment variables

            | Variable | Meaning |
            |---|---|
            | `ARCSTORE_TOKEN` | The token of a command, node or gateway that has no token file. |
            | `ARCSTORE_CA_FILE` | The default of `--ca-file`. |
            | `ARCSTORE_CLUSTER_ID` | The default of `--cluster-id`. |
            | `JAVA_HOME` | The JDK to use, if it is version 25 or later. |
            | `ARCSTORE_JAVA_OPTIONS` | More JVM options, separated by spaces. `-Darcstore.erasureSeconds=N` replaces the [erasure deadline](disk-usage.md#erasure-of-deleted-text) of %d seconds. |
            | `ARCSTORE_SKIP_BUILD` | If it is not empty, the launcher in a clone runs the existing build even when the sources are newer. |
            | `ARCSTORE_COMMAND` | The launcher with which the TypeScript and Python clients start a test store. Default: `arcstore` on `PATH`. |
            | `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` | The credentials of an archive on S3. |
            | `AWS_REGION`, or else `AWS_DEFAULT_REGION` | Its region. Default: `us-east-1`. |
            | `AWS_ENDPOINT_URL_S3`, or else `AWS_ENDPOINT_URL` | The URL of an S3 server other than AWS. |

            ## Options of the Java client

            `ClientOptions.of(seeds, token)` has these defaults.

            | Method | Default | Meaning |
            |---|---|---|
            | `withReadTimeout` | %d s | The time after which a read fails, retries included. |
            | `withWriteTimeout` | %d s | The time after which a write fails, retries included. |
            | `withStatusTimeout` | %d s | The time after which a node that has not sent its status counts as unreachable. |
            | `withIoThreadCount` | %d | The number of I/O threads. |
            | `withMaxInFlightRequests` | %d | The number of incomplete calls above which a call fails with `OVERLOADED`. |
            | `withCaFile` | None | The certificate of the authority of the cluster. Without it, the client connects only to loopback. |
            | `withClusterId` | None | The only cluster that the client uses. Without it, the client takes that of the seeds that answer first. |
            """.formatted(
                        clusterRows,
                        ErasureDeadline.DURATION.toSeconds(),
                        client.readTimeout().toSeconds(),
                        client.writeTimeout().toSeconds(),
                        client.statusTimeout().toSeconds(),
                        client.ioThreadCount(),
                        client.maxInFlightRequests());
    }

    private static long getDefault(OptionSpec option) {
        return switch (option.longestName()) {
            case "--replication-factor" -> ClusterSettings.DEFAULT.replicationFactor();
            case "--migration-bytes-per-second" -> ClusterSettings.DEFAULT.migrationBytesPerSecond();
            case "--max-arc-bytes" -> ClusterSettings.DEFAULT.maxArcBytes();
            case "--rebuild-delay-millis" -> ClusterSettings.DEFAULT.rebuildDelayMillis();
            case "--auto-recovery-delay-millis" -> 0;
            default -> throw new IllegalStateException("no default is known for the setting " + option.longestName());
        };
    }
}
