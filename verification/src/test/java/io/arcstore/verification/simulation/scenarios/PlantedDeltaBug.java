package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.CodeChange.replaceCalls;

import java.lang.classfile.TypeKind;
import java.util.List;
import java.util.function.Consumer;

/** Like {@link PlantedBug}, for snapshots that reuse the copy of their receiver. */
enum PlantedDeltaBug implements Defect {
    COMPARE_ONLY_VERSIONS,
    IGNORE_VERSIONS,
    IGNORE_ROW_VALUES,
    TRUST_FINGERPRINTS,
    LOSE_RESULTS,
    IGNORE_RETAINED_RANGE,
    SEND_ALL_RESULTS,
    REUSE_DAMAGED_COPY,
    REUSE_COPY_FROM_BEFORE_LOSS,
    KEEP_STORE_SNAPSHOT;

    /** Gives all items one fingerprint. That alone must cost only time. */
    static final CodeChange COLLIDING_FINGERPRINTS = replaceCalls("node.snapshot.ChunkDelta", "getFingerprint", 0);

    @Override
    public List<CodeChange> getChanges() {
        return switch (this) {
            case COMPARE_ONLY_VERSIONS -> List.of(returnEmptyArray("json"));
            case IGNORE_VERSIONS -> List.of(replaceCalls("node.snapshot.SnapshotItem", "version", 0L));
            case IGNORE_ROW_VALUES -> List.of(returnEmptyArray("value"));
            case TRUST_FINGERPRINTS ->
                List.of(COLLIDING_FINGERPRINTS, replaceCalls("node.snapshot.ChunkDelta", "matchesChecksum", 1));
            case LOSE_RESULTS -> List.of(replaceCalls("node.snapshot.SnapshotReceiver", "load", 0));
            case IGNORE_RETAINED_RANGE ->
                List.of(replaceCalls("node.snapshot.LocalCopy", "hasRangeFromBeforeSplit", 0));
            case SEND_ALL_RESULTS -> List.of(replaceCalls("node.snapshot.LocalCopy", "getRequestCount", 1 << 30));
            case REUSE_DAMAGED_COPY -> List.of(replaceCalls("node.snapshot.LocalCopy", "isUsable", 1));
            case REUSE_COPY_FROM_BEFORE_LOSS -> List.of(replaceCalls("node.snapshot.LocalCopy", "hasSameLosses", 1));
            case KEEP_STORE_SNAPSHOT -> List.of(replaceCalls("node.snapshot.LocalCopy", "close", 0));
        };
    }

    private static CodeChange returnEmptyArray(String accessorName) {
        return new CodeChange(
                "node.snapshot.SnapshotItem",
                accessorName,
                (code, _) -> code.pop().iconst_0().newarray(TypeKind.BYTE));
    }

    @Override
    public String getSymptom() {
        return switch (this) {
            case COMPARE_ONLY_VERSIONS, IGNORE_VERSIONS, IGNORE_ROW_VALUES, LOSE_RESULTS ->
                "the replicas of arc 1 differ";
            case TRUST_FINGERPRINTS -> "n3 threw java.lang.IndexOutOfBounds";
            case IGNORE_RETAINED_RANGE, SEND_ALL_RESULTS -> "the received bytes";
            case REUSE_DAMAGED_COPY, REUSE_COPY_FROM_BEFORE_LOSS -> "the reused bytes";
            case KEEP_STORE_SNAPSHOT -> "every store snapshot is closed";
        };
    }

    @Override
    public void run() {
        switch (this) {
            case COMPARE_ONLY_VERSIONS, IGNORE_ROW_VALUES ->
                runScript(
                        new SnapshotDeltaTest(),
                        SnapshotDeltaTest::documentAndRowThatDifferOnlyInTheirContentAreReplaced);
            case IGNORE_VERSIONS ->
                runScript(
                        new SnapshotDeltaTest(),
                        SnapshotDeltaTest::documentThatWasPutAgainWithEqualContentGetsItsNewVersion);
            case TRUST_FINGERPRINTS, LOSE_RESULTS, KEEP_STORE_SNAPSHOT ->
                runScript(new SnapshotDeltaTest(), SnapshotDeltaTest::changedAndDeletedDocumentsAreReplaced);
            case IGNORE_RETAINED_RANGE ->
                runScript(
                        new ReturningReplicaTest(),
                        ReturningReplicaTest::childrenOfMissedSplitsReuseTheDocumentsOfTheirParent);
            case SEND_ALL_RESULTS ->
                runScript(new ReturningReplicaTest(), ReturningReplicaTest::resultsThatTheReceiverHasAreNotSentAgain);
            case REUSE_DAMAGED_COPY ->
                runScript(new SnapshotDeltaTest(), SnapshotDeltaTest::damagedReplicaReceivesAFullSnapshot);
            case REUSE_COPY_FROM_BEFORE_LOSS ->
                runScript(new SnapshotDeltaTest(), SnapshotDeltaTest::copyFromBeforeAnAcceptedLossIsNotReused);
        }
    }

    private static <T extends ReturnScenario> void runScript(T scenario, Consumer<T> script) {
        scenario.awaitPreferredLeaders();
        scenario.storeOrders();
        script.accept(scenario);
        scenario.checkTransfersHaveEnded();
        scenario.checkCluster();
    }
}
