package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonReader;
import io.arcstore.protocol.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that filter and project the documents of a read or a scan. */
final class SelectionOptions {
    @Option(
            names = "--where",
            paramLabel = "JSON",
            description =
                    "Select the documents for which all predicates hold, such as [{\"field\":\"/status\",\"op\":\"eq\",\"value\":\"open\"}].")
    private String predicates = "[]";

    @Option(
            names = "--field",
            paramLabel = "POINTER",
            description = "Keep only this member of each document, such as /total. Repeatable.")
    private @Nullable List<String> fields;

    /** Throws INVALID_REQUEST if the predicates are invalid. */
    Selection createSelection() {
        return Selection.ALL
                .withWhere(JsonReader.parse(
                        predicates.getBytes(UTF_8), ErrorCode.INVALID_REQUEST, "--where", FieldPredicate::readList))
                .withFields(fields);
    }
}
