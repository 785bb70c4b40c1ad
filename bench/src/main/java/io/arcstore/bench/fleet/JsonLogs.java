package io.arcstore.bench.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The arguments of a command that reads a period from the JSON Lines files of several machines. */
final class JsonLogs {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The logs.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--from", paramLabel = "TIME", description = "Omit windows that start earlier. ISO 8601, in UTC.")
    private Instant startTime = Instant.MIN;

    @Option(names = "--until", paramLabel = "TIME", description = "Omit windows that start at this time or later.")
    private Instant endTime = Instant.MAX;

    /** Returns the lines of each file that start in the period. {@code description} names the kind of file in an error. */
    <T> Map<Path, List<T>> readEntries(Class<T> type, Function<T, Instant> getStartTime, String description) {
        Map<Path, List<T>> entries = new LinkedHashMap<>();
        for (Path file : files) {
            try {
                entries.put(
                        file,
                        Files.readAllLines(file).stream()
                                .map(line -> MAPPER.readValue(line, type))
                                .filter(entry -> isInPeriod(getStartTime.apply(entry)))
                                .toList());
            } catch (IOException | JacksonException failure) {
                throw new ParameterException(
                        spec.commandLine(), file + " is not a readable " + description + ": " + failure);
            }
        }
        return entries;
    }

    private boolean isInPeriod(Instant time) {
        return time.getEpochSecond() >= startTime.getEpochSecond() && time.getEpochSecond() < endTime.getEpochSecond();
    }
}
