package io.arcstore.cli.admin;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.cli.security.CertificateAuthority;
import io.arcstore.cli.security.Secrets;
import io.arcstore.server.security.ServerTls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code arcstore certificates}. */
@Command(
        name = "certificates",
        description = "Create and rotate the TLS certificates and the root token.",
        synopsisSubcommandLabel = "COMMAND",
        mixinStandardHelpOptions = true,
        subcommands = {CertificatesCommand.Create.class, RotationCommand.Rotate.class, RotationCommand.Check.class})
public final class CertificatesCommand {
    @Command(
            name = "create",
            description =
                    "Issue or renew certificates. The first run also creates the certificate authority and the root token.")
    static final class Create implements Callable<Integer> {
        private static final int MAX_VALIDITY_DAYS = 3650;

        @Option(
                names = "--output",
                required = true,
                paramLabel = "D",
                description = "The directory of the authority. Keep it secret.")
        private Path outputDirectory = Path.of("");

        @Option(
                names = "--nodes",
                split = ",",
                paramLabel = "HOST",
                description = "The host of each node, as in its --address.")
        private List<String> nodeHosts = new ArrayList<>();

        @Option(
                names = "--gateways",
                split = ",",
                paramLabel = "HOST",
                description = "The host of each gateway, as in the URL that its clients use.")
        private List<String> gatewayHosts = new ArrayList<>();

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "How long the certificates are valid. Default: ${DEFAULT-VALUE}.")
        private int validityDays = 730;

        @Mixin
        private final OutputOptions output = new OutputOptions();

        @Spec
        @SuppressWarnings("NullAway.Init")
        private CommandSpec command;

        @Override
        public Integer call() throws IOException {
            validateOptions();
            CertificateAuthority authority =
                    CertificateAuthority.openOrCreate(outputDirectory, Secrets.generateSecret());
            List<String> directories = new ArrayList<>();
            for (String host : nodeHosts) {
                directories.add(authority
                        .issueForNode(host, Duration.ofDays(validityDays))
                        .toString());
            }
            for (String host : gatewayHosts) {
                directories.add(authority
                        .issueForGateway(host, Duration.ofDays(validityDays))
                        .toString());
            }
            String caFile = outputDirectory.resolve(ServerTls.CA_FILE).toString();
            String tokenFile =
                    outputDirectory.resolve(CertificateAuthority.TOKEN_FILE).toString();
            output.printResult(
                    json -> json.addString("ca_file", caFile)
                            .addString("token_file", tokenFile)
                            .addStrings("directories", directories),
                    () -> "Copy each directory to its host, and pass it as --tls-directory:\n  "
                            + String.join("\n  ", directories) + "\nAdminister the cluster with --ca-file " + caFile
                            + " --token-file " + tokenFile);
            return ExitCode.OK;
        }

        private void validateOptions() {
            List<String> hosts =
                    Stream.concat(nodeHosts.stream(), gatewayHosts.stream()).toList();
            if (hosts.isEmpty()) {
                throw new ParameterException(command.commandLine(), "expected --nodes or --gateways");
            }
            for (String host : hosts) {
                if (!CertificateAuthority.isValidHost(host)) {
                    throw new ParameterException(
                            command.commandLine(), "'" + host + "' is not a host name or IP address without a port");
                }
            }
            if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
                throw new ParameterException(
                        command.commandLine(), "--days is " + validityDays + "; expected 1 to " + MAX_VALIDITY_DAYS);
            }
        }
    }
}
