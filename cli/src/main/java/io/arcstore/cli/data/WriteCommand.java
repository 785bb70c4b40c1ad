package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Coordinate;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.Versions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that applies one operation, under an optional condition, and prints the version. */
abstract class WriteCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "COORDINATE", description = "For example users/8812/profile.")
    private String coordinate = "";

    @Option(names = "--if-version", paramLabel = "VERSION", description = "Fail unless the document has VERSION.")
    private @Nullable Long expectedVersion;

    @Option(names = "--if-absent", description = "Fail if the document exists.")
    private boolean expectsAbsent;

    abstract Operation createOperation(String coordinate) throws IOException;

    @Override
    void validateArguments() {
        requireUsage(expectedVersion == null || !expectsAbsent, "--if-version and --if-absent are mutually exclusive");
    }

    @Override
    final int runCommand(ArcstoreClient client) throws IOException {
        Operation operation =
                createOperation(Coordinate.parseStrictly(coordinate).toString());
        if (expectedVersion != null) {
            operation = operation.ifVersion(expectedVersion);
        }
        long version = client.write(expectsAbsent ? operation.ifAbsent() : operation);
        output.printResult(writer -> Versions.addVersion(writer, version), () -> "Committed as version " + version);
        return ExitCode.OK;
    }
}
