package io.arcstore.verification.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Saves and loads histories as JSON Lines: a header with the format version, then one operation per line. */
public final class HistoryFile {
    private static final String HEADER = "{\"format\":\"arcstore-history\",\"version\":1}";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private HistoryFile() {}

    public static void saveHistory(Path file, List<Operation> history) throws IOException {
        try (BufferedWriter writer = Files.newBufferedWriter(file)) {
            writer.append(HEADER).append('\n');
            for (Operation operation : history) {
                writer.append(MAPPER.writeValueAsString(operation)).append('\n');
            }
        }
    }

    /** Loads a whole file, or throws an exception that names the first invalid line. */
    public static List<Operation> loadHistory(Path file) throws IOException {
        List<Operation> history = new ArrayList<>();
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            if (!HEADER.equals(reader.readLine())) {
                throw new IOException(file + " line 1: expected the header " + HEADER);
            }
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                history.add(MAPPER.readValue(line, Operation.class));
            }
        } catch (JacksonException exception) {
            throw new IOException(
                    file + " line " + (history.size() + 2) + ": " + exception.getOriginalMessage(), exception);
        }
        return history;
    }
}
