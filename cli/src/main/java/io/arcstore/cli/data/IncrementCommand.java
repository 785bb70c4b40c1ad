package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.Versions;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds to a number in one document. */
@Command(name = "increment", description = "Add to a number in a document, exactly, and print the sum.")
public final class IncrementCommand extends WriteCommand {
    @Parameters(
            index = "1",
            paramLabel = "FIELD",
            description = "A JSON Pointer, such as /count. A missing member counts as 0.")
    private String field = "";

    @Option(names = "--by", paramLabel = "NUMBER", description = "The amount to add. Default: ${DEFAULT-VALUE}.")
    private BigDecimal amount = BigDecimal.ONE;

    @Option(names = "--min", paramLabel = "NUMBER", description = "Fail if the sum is below NUMBER.")
    private @Nullable BigDecimal min;

    @Option(names = "--max", paramLabel = "NUMBER", description = "Fail if the sum is above NUMBER.")
    private @Nullable BigDecimal max;

    @Option(names = "--create-if-absent", description = "Treat an absent document as empty.")
    private boolean createsDocument;

    @ArgGroup
    private ExpiryOptions expiry = new ExpiryOptions();

    @Override
    Operation createOperation(String coordinate) {
        Operation operation = expiry.applyTo(Operation.increment(coordinate, field, amount));
        operation = min == null ? operation : operation.withMin(min);
        operation = max == null ? operation : operation.withMax(max);
        return createsDocument ? operation.createIfAbsent() : operation;
    }

    @Override
    void printResult(WriteResult result) {
        String sum = result.getCounterValue(0).toPlainString();
        output.printResult(
                writer -> Versions.addVersion(writer, result.version()).addDocument("value", sum.getBytes(UTF_8)),
                () -> sum);
    }
}
