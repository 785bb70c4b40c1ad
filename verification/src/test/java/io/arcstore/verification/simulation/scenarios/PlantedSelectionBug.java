package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.redirectCalls;
import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import io.arcstore.verification.simulation.scenarios.SelectionTest.Layout;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for filters, projections, counts, multi-gets and scans. */
enum PlantedSelectionBug implements Defect {
    IGNORE_PREDICATES,
    IGNORE_FIELDS,
    LOSE_SELECTION_IN_PARTITIONS,
    LOSE_COUNT_OF_EARLIER_SLICES,
    CACHE_FILTERED_RESULT,
    IGNORE_PATTERN,
    SKIP_BEYOND_BOUND_OF_SCAN,
    SCAN_ONLY_FIRST_STRIPE,
    LOSE_MULTI_GET_RESULTS;

    @Override
    public List<CodeChange> getChanges() {
        return List.of(
                switch (this) {
                    case IGNORE_PREDICATES -> replaceCalls("node.store.DocumentSelector", "matchesContent", 1);
                    case IGNORE_FIELDS -> replaceCalls("protocol.ScanFilter", "fields", ConstantDescs.NULL);
                    case LOSE_SELECTION_IN_PARTITIONS ->
                        // Yields Selection.ALL instead.
                        new CodeChange(
                                "routing.ScanMerger",
                                "withOutput",
                                (code, call) -> code.pop()
                                        .pop()
                                        .getstatic(
                                                call.owner().asSymbol(),
                                                "ALL",
                                                call.owner().asSymbol()));
                    case LOSE_COUNT_OF_EARLIER_SLICES -> replaceCalls("node.store.SlicedScan", "count", 1);
                    case CACHE_FILTERED_RESULT -> replaceCalls("node.store.ScanExecutor", "isContiguous", 1);
                    case IGNORE_PATTERN -> replaceCalls("protocol.ScanFilter", "pattern", ConstantDescs.NULL);
                    case SKIP_BEYOND_BOUND_OF_SCAN -> redirectCalls("routing.IntervalStep", "min", "max");
                    case SCAN_ONLY_FIRST_STRIPE -> replaceCalls("routing.IntervalStep", "count", 1);
                    case LOSE_MULTI_GET_RESULTS -> replaceCalls("routing.MultiGet", "set", ConstantDescs.NULL);
                });
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case IGNORE_PREDICATES, IGNORE_FIELDS, LOSE_SELECTION_IN_PARTITIONS, LOSE_COUNT_OF_EARLIER_SLICES ->
                "the matches are|filtered read";
            case CACHE_FILTERED_RESULT -> "cache hits after filtered reads";
            case IGNORE_PATTERN -> "the scan of users/\\*/profile has returned";
            case SKIP_BEYOND_BOUND_OF_SCAN, SCAN_ONLY_FIRST_STRIPE -> "scanned (profiles|orders)";
            case LOSE_MULTI_GET_RESULTS -> "VIOLATION";
        };
    }

    @Override
    public void run() {
        SelectionTest test = new SelectionTest();
        test.awaitPreferredLeaders();
        Consumer<SelectionTest> script = switch (this) {
            case IGNORE_PREDICATES, IGNORE_FIELDS, LOSE_COUNT_OF_EARLIER_SLICES ->
                scenario -> scenario.filteredReadsAgreeWithTheHistory(Layout.UNSPLIT);
            case LOSE_SELECTION_IN_PARTITIONS -> scenario -> scenario.filteredReadsAgreeWithTheHistory(Layout.STRIPES);
            case CACHE_FILTERED_RESULT -> SelectionTest::filteredReadUsesTheCacheButNeverFillsIt;
            case IGNORE_PATTERN, SKIP_BEYOND_BOUND_OF_SCAN, SCAN_ONLY_FIRST_STRIPE ->
                scenario -> scenario.segmentsOfAScanYieldEachMatchOnce(Layout.STRIPES);
            case LOSE_MULTI_GET_RESULTS -> SelectionTest::multiGetKeepsTheOrderOfItsCoordinates;
        };
        script.accept(test);
        test.checkCluster();
    }
}
