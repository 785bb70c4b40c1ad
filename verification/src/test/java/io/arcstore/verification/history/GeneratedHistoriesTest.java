package io.arcstore.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.HistoryGenerator.Workload;
import io.arcstore.verification.history.search.CheckResult;
import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratedHistoriesTest {
    @ParameterizedTest
    @CsvSource({
        "300, 5, 4, 0, 1000000000",
        "300, 5, 4, 30, 1000000000",
        "300, 12, 12, 30, 1000000000",
        "300, 5, 4, 10, 3",
        "2000, 8, 50, 2, 1000000000"
    })
    void validHistoriesAreAccepted(
            int operationCount, int clientCount, int orderCount, int unknownPercent, int valueCount) {
        Workload workload = new Workload(operationCount, clientCount, orderCount, unknownPercent, valueCount);
        List<Operation> history = LongStream.range(0, 30_000 / operationCount)
                .boxed()
                .flatMap(seed -> HistoryGenerator.generateHistory(seed, workload).stream())
                .toList();
        CheckResult result = HistoryChecker.checkHistory(history);
        assertThat(result.verdict()).as(result.explanation()).isEqualTo(Verdict.LINEARIZABLE);
    }

    @Test
    void verdictsOnCorruptedHistoriesEqualThoseOfBruteForce() {
        int operationCount = 9;
        int seedCount = Integer.getInteger("arcstore.bruteForceSeedCount", 1000);
        int violationCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            Workload workload = new Workload(operationCount, 3, 1, 30, seed % 2 == 0 ? 2 : 1000);
            List<Operation> history =
                    HistoryGenerator.corruptHistory(seed, HistoryGenerator.generateHistory(seed, workload));
            boolean isLinearizable = new BruteForceChecker(operationCount + 1).isLinearizable(history);
            assertThat(HistoryChecker.checkHistory(history).verdict())
                    .as("seed %d: %s", seed, history)
                    .isEqualTo(isLinearizable ? Verdict.LINEARIZABLE : Verdict.VIOLATION);
            violationCount += isLinearizable ? 0 : 1;
        }
        assertThat(violationCount).isBetween(seedCount / 10, seedCount * 9 / 10);
    }
}
