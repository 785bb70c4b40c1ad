package io.arcstore.cli.gateway;

import io.arcstore.cli.console.BufferedErrorStream;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterOptions;
import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import io.arcstore.server.security.CredentialReloader;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Run one HTTP gateway in the foreground.", mixinStandardHelpOptions = true)
final class GatewayRunCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayRunCommand.class);
    private static final int MAX_PORT = 65_535;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--host", paramLabel = "HOST", description = "The address to bind. Default: loopback.")
    private InetAddress host = InetAddress.getLoopbackAddress();

    @Option(names = "--port", paramLabel = "PORT", description = "The port to bind. Default: ${DEFAULT-VALUE}.")
    private int port = 7400;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The number of event loops. Default: half the cores, at most 4.")
    private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    @Option(
            names = "--tls-directory",
            paramLabel = "D",
            description = "Serve HTTPS with this directory from 'certificates create'. Required off loopback.")
    private @Nullable Path tlsDirectory;

    @Option(
            names = "--audit-directory",
            paramLabel = "D",
            description = "Write the audit log to files in this directory. Default: to the log of the process.")
    private @Nullable Path auditDirectory;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        if (port < 0 || port > MAX_PORT) {
            throw new ParameterException(command.commandLine(), "--port is " + port + "; expected 0 to " + MAX_PORT);
        }
        if (threadCount < 1 || threadCount > ClientOptions.MAX_IO_THREAD_COUNT) {
            throw new ParameterException(
                    command.commandLine(),
                    "--threads is " + threadCount + "; expected 1 to " + ClientOptions.MAX_IO_THREAD_COUNT);
        }
        ServerTls tls = tlsDirectory == null ? null : ServerTls.loadForGateway(tlsDirectory);
        GatewayOptions options = GatewayOptions.of(new InetSocketAddress(host, port), threadCount, tls);
        if (auditDirectory != null) {
            options = options.withAuditDirectory(auditDirectory);
        }
        try (ReloadingClient client = new ReloadingClient(cluster, Gateway.createEventLoops(threadCount))) {
            Gateway gateway = client.startGateway(options);
            Runnable logFlusher = BufferedErrorStream.install();
            Runnable shutdown = () -> {
                gateway.close();
                logFlusher.run();
            };
            Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "arcstore-gateway-shutdown"));
            LOG.info("The gateway listens on {}", gateway.getUrl());
            if (tls != null) {
                CredentialReloader.startPolling(tls::reloadFiles);
            }
            gateway.awaitTermination();
        }
        return ExitCode.OK;
    }
}
