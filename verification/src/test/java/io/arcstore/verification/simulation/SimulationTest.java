package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.SeedRunner.assertSeedsReachPaths;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    /** A quarter of the seeds that draw disk faults inject damage instead, so this gives those faults the coverage of 200 seeds. */
    private static final int FIXED_SEED_COUNT = 270;

    private static final int LEGACY_SEED_COUNT = 40;
    private static final int DETERMINISM_SEED_COUNT = 24;
    private static final List<String> RARE_PATHS = List.of(
            "arc_moves",
            "controller_moves",
            "range_arcs_created",
            "minority_outages",
            "restarts_after_demotion",
            "dead_members_removed",
            "stripe_arcs_created",
            "members_removed",
            "node_cross_arc_reads",
            "node_partition_validations",
            "node_forwarded_steps",
            "node_late_leaders_replaced",
            "node_cross_arc_read_conflicts",
            "fault_at_Prepare",
            "fault_at_Finish",
            "fault_at_Abort",
            "fault_at_Forget",
            "fault_at_QueryIntent",
            "fault_at_InvalidateSeals",
            "fault_at_RemoveSeals",
            "node_change_sets",
            "node_write_loads",
            "node_large_evaluations",
            "transaction_ok",
            "transaction_condition_failed",
            "node_sealed_scans_skipped",
            "node_tentative_reads",
            "seeds_with_ReadSinglePartition",
            "node_result_trims",
            "fault_at_SealInterval",
            "fault_at_SplitArc",
            "fault_at_SnapshotChunk",
            "drains_checked",
            "resumes_checked",
            "resumes_refused",
            "stale_epoch_writes_checked",
            "local_reads_checked",
            "cursor_reads",
            "logs_damaged",
            "log_records_read_again",
            "lifecycle_workloads",
            "process_restarts_during_outage",
            "disks_emptied",
            "full_disks_on_several_nodes",
            "starts_on_full_disks",
            "disks_rolled_back",
            "disks_replaced_in_majority",
            "unsynced_log_records_dropped",
            "unflushed_store_batches_dropped",
            "log_truncations",
            "frames_lost",
            "frames_duplicated",
            "frames_reordered",
            "node_leaderless_reads",
            "node_hedged_probes",
            "node_deduplicated_writes",
            "keyed_batches_committed",
            "node_snapshots_installed",
            "node_snapshots_aborted",
            "node_migrated_bytes_reused",
            "node_replicas_deleted",
            "node_cache_hits",
            "node_cache_misses",
            "write_outcome_unknown",
            "write_condition_failed",
            "write_draining",
            "write_disk_full");

    private static final List<String> LEGACY_PATHS = List.of(
            "fault_at_BeginTransaction",
            "fault_at_PrepareTransaction",
            "fault_at_DecideTransaction",
            "fault_at_FinishTransaction",
            "fault_at_ForgetTransaction",
            "node_resolved_writes",
            "fault_at_BeginUnsealing",
            "node_cross_arc_writes");

    @Test
    void fixedSeedsKeepEveryPromiseAndReachTheRarePaths() {
        List<String> paths = new ArrayList<>(RARE_PATHS);
        Stream.of(FaultKind.values())
                .forEach(kind -> paths.add("fault_" + kind.name().toLowerCase(Locale.ROOT)));

        assertSeedsReachPaths(Simulation::runSeed, FIXED_SEED_COUNT, paths);
    }

    @Test
    void fixedSeedsOfAnUnfinalizedClusterKeepEveryPromiseAndReachItsPaths() {
        assertSeedsReachPaths(
                seed -> Simulation.runSeed(seed, ChangeSetRollout.NEVER, UnaryOperator.identity(), null),
                LEGACY_SEED_COUNT,
                LEGACY_PATHS);
    }

    @Test
    void seedsGiveTheSameTracesInAnotherJvm() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulatorCommand.class.getName(),
                        "--count=" + DETERMINISM_SEED_COUNT,
                        "--threads=2")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        long[] hashes = LongStream.rangeClosed(1, DETERMINISM_SEED_COUNT)
                .map(seed -> Simulation.runSeed(
                                seed, ChangeSetRollout.chooseForSeed(seed), UnaryOperator.identity(), null)
                        .traceHash())
                .toArray();

        assertThat(hashes).doesNotHaveDuplicates();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("trace hash " + LongStream.of(hashes).sum());
        assertThat(process.waitFor()).isZero();
    }
}
