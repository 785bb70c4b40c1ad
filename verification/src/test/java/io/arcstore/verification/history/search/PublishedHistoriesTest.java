package io.arcstore.verification.history.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.search.CheckResult.Verdict;
import io.arcstore.verification.history.search.RegisterModel.Call;
import io.arcstore.verification.history.search.RegisterModel.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Checks the histories from Porcupine's test data, in the directory named by {@code arcstore.testData}. */
@EnabledIfSystemProperty(named = "arcstore.testData", matches = ".+")
class PublishedHistoriesTest {
    private static final Pattern REGISTER_EVENT =
            Pattern.compile(".* - (?<process>\\d+)\\s+:(?<type>\\w+)\\s+:(?<function>\\w+)\\s+(?<key>)"
                    + "(nil|:timed-out|\\[?((?<expected>\\d+) )?(?<value>\\d+)]?)");
    private static final Pattern KEY_VALUE_EVENT = Pattern.compile(
            "\\{:process (?<process>\\d+), :type :(?<type>\\w+), :f :(?<function>\\w+), :key \"(?<key>.*)\","
                    + " :value (?<expected>)(nil|\"(?<value>.*)\")}");

    @TestFactory
    Stream<DynamicTest> everyHistoryGetsItsKnownVerdict() throws IOException {
        Map<String, List<String>> files = readArchive();
        List<String> verdicts = files.get("verdicts.tsv").stream().skip(1).toList();
        assertThat(verdicts).hasSize(108);
        return verdicts.stream()
                .map(line -> line.split("\t", -1))
                .map(fields -> DynamicTest.dynamicTest(fields[0], () -> {
                    Pattern format = fields[0].startsWith("etcd") ? REGISTER_EVENT : KEY_VALUE_EVENT;
                    CheckResult result =
                            RegisterModel.checkCalls(parseHistory(files.get(fields[0]), format), 1_000_000);
                    assertThat(result.verdict())
                            .as(result.explanation())
                            .isEqualTo(Boolean.parseBoolean(fields[1]) ? Verdict.LINEARIZABLE : Verdict.VIOLATION);
                }));
    }

    private static Map<String, List<String>> readArchive() throws IOException {
        Path archive = Path.of(System.getProperty("arcstore.testData"), "linearizability-histories.tar.gz");
        Map<String, List<String>> files = new HashMap<>();
        try (var input = new TarArchiveInputStream(new GZIPInputStream(Files.newInputStream(archive)))) {
            for (var entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
                files.put(
                        Path.of(entry.getName()).getFileName().toString(),
                        text.lines().toList());
            }
        }
        return files;
    }

    private static List<TimedOperation<Call>> parseHistory(List<String> lines, Pattern format) {
        List<TimedOperation<Call>> history = new ArrayList<>();
        Map<String, TimedOperation<Call>> pending = new HashMap<>();
        for (int time = 0; time < lines.size(); time++) {
            Matcher event = format.matcher(lines.get(time));
            assertThat(event.matches()).as(lines.get(time)).isTrue();
            Call call = parseCall(event);
            if (event.group("type").equals("invoke")) {
                pending.put(event.group("process"), new TimedOperation<>(call, time, TimedOperation.NEVER));
                continue;
            }
            TimedOperation<Call> invocation = pending.remove(event.group("process"));
            if (event.group("type").equals("info")) {
                history.add(invocation);
            } else if (event.group("type").equals("ok") || call.kind() == Kind.FAILED_COMPARE_AND_SET) {
                history.add(new TimedOperation<>(call, invocation.invokedAt(), time));
            }
        }
        history.addAll(pending.values());
        return history;
    }

    private static Call parseCall(Matcher event) {
        Kind kind = switch (event.group("function")) {
            case "read", "get" -> Kind.READ;
            case "write", "put" -> Kind.WRITE;
            case "append" -> Kind.APPEND;
            case "cas" -> event.group("type").equals("fail") ? Kind.FAILED_COMPARE_AND_SET : Kind.COMPARE_AND_SET;
            default -> throw new IllegalArgumentException("unknown function in " + event.group());
        };
        String value = event.group("value");
        return new Call(event.group("key"), kind, event.group("expected"), value == null ? "" : value);
    }
}
