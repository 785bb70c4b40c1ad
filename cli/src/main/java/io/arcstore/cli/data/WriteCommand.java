package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonReader;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.Versions;
import java.io.IOException;
import java.util.List;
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

    @Option(names = "--if-exists", description = "Fail if the document is absent.")
    private boolean expectsDocument;

    @Option(
            names = "--if",
            paramLabel = "PREDICATES",
            description =
                    "Fail unless all hold, for example '[{\"field\": \"/count\", \"op\": \"gt\", \"value\": 0}]'.")
    private String predicates = "[]";

    abstract Operation createOperation(String coordinate) throws IOException;

    void printResult(WriteResult result) {
        output.printResult(
                writer -> Versions.addVersion(writer, result.version()),
                () -> "Committed as version " + result.version());
    }

    @Override
    void validateArguments() {
        requireUsage(expectedVersion == null || !expectsAbsent, "--if-version and --if-absent are mutually exclusive");
        requireUsage(
                !expectsDocument || (expectedVersion == null && !expectsAbsent),
                "--if-exists excludes --if-version and --if-absent");
    }

    @Override
    final int runCommand(ArcstoreClient client) throws IOException {
        Operation operation =
                createOperation(Coordinate.parseStrictly(coordinate).toString());
        if (expectedVersion != null) {
            operation = operation.ifVersion(expectedVersion);
        }
        if (expectsAbsent || expectsDocument) {
            operation = expectsAbsent ? operation.ifAbsent() : operation.ifExists();
        }
        for (FieldPredicate predicate : JsonReader.parse(
                predicates.getBytes(UTF_8), ErrorCode.INVALID_REQUEST, "--if", FieldPredicate::readList)) {
            operation = operation.ifField(predicate);
        }
        printResult(client.executeBatch(List.of(operation)));
        return ExitCode.OK;
    }
}
