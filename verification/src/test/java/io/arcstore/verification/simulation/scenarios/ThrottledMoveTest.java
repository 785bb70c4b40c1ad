package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.raft.RaftLog;
import io.arcstore.verification.simulation.environment.SimulatedSavedFiles;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A move whose snapshot takes about 20 s at the migration rate, which is twice the write rate. */
class ThrottledMoveTest extends Scenario {
    private static final int DOCUMENT_BYTES = 16 << 10;
    private static final int DOCUMENT_COUNT = 40;
    private static final int TIMEOUT_SECONDS = 90;

    @Test
    void moveEndsWithoutWrites() {
        assertMoveEnds(_ -> {});
    }

    @Test
    void moveEndsAlthoughTheWritesDuringItsSnapshotExceedTheRetainedLog() {
        assertMoveEnds(second -> client.put(PROFILE, createValue(second)).awaitValue());
    }

    @Test
    void moveEndsAlthoughItsTemporaryFileIsDamaged() {
        assertMoveEnds(second -> {
            client.put(PROFILE, createValue(second)).awaitValue();
            if (second == 15) {
                OWNERS.forEach(nodeId -> getDisk(nodeId).getLog().damageTemporaryFiles());
            }
        });
    }

    /** A quota that the file system does not report makes a disk full although it has spare bytes. */
    @Test
    void fullLeaderDropsItsTemporaryFile() {
        assertMoveEnds(second -> {
            client.put(PROFILE, createValue(second)).awaitValue();
            if (second == 15) {
                String leaderId = inspector.findLeader(ARC_ID);
                RaftLog log = inspector.findReplica(leaderId, ARC_ID).getRaft().getLog();
                assertThat(log.getSpilledIndex()).isGreaterThan(log.getBaseIndex());

                getDisk(leaderId).setQuotaExhausted(true);
                cluster.runFor(SECOND);

                assertThat(log.getSpilledIndex()).isEqualTo(log.getBaseIndex());
                getDisk(leaderId).setQuotaExhausted(false);
                cluster.runFor(SECOND);
            }
        });
    }

    /** The quota of the leader has room for five spilled puts. See journal/throttled-move-starts-over.md. */
    @Test
    @ExpectedFailure("error code of the put.*DISK_FULL")
    void temporaryFileDoesNotExhaustAQuota() {
        RaftLog log = inspector.findReplica("n1", ARC_ID).getRaft().getLog();
        addRepair(() -> getDisk("n1").setQuotaExhausted(false));

        assertMoveEnds(second -> {
            getDisk("n1").setQuotaExhausted(log.getSpilledIndex() - log.getBaseIndex() > 5);
            assertThat(awaitErrorCode(client.put(PROFILE, createValue(second))))
                    .as("error code of the put in second %d", second)
                    .isNull();
        });
    }

    @Test
    void leaderPreparesASalvageAlthoughItsTemporaryFileIsDamaged() {
        assertMoveEnds(second -> {
            if (second == 15) {
                ArcReplica leader = inspector.findReplica("n1", ARC_ID);
                Interval lost = Interval.ofDocument(inspector.getPosition(PROFILE));
                callNode("n1", new RepairRequest.ReportDivergence(ARC_ID, lost));
                cluster.waitUntil(
                        "n1 has a mark", () -> leader.findMachine().getDamage().hasMarks());
                RaftLog log = leader.getRaft().getLog();
                assertThat(log.getSpilledIndex()).isGreaterThan(log.getBaseIndex());
                getDisk("n1").getLog().damageTemporaryFiles();

                assertThat(callNode("n1", new RepairRequest.PrepareReplay(ARC_ID, 1, List.of(lost))))
                        .isInstanceOf(RepairResponse.OutcomeList.class);
            } else if (second < 15) {
                client.put(PROFILE, createValue(second)).awaitValue();
            }
        });
    }

    @Test
    void salvageSavesSpilledWritesInBoundedChunks() {
        int putCount = 15;
        assertMoveEnds(second -> {
            if (second == putCount) {
                ArcReplica leader = inspector.findReplica("n1", ARC_ID);
                Interval lost = Interval.ofDocument(inspector.getPosition(PROFILE));
                callNode("n1", new RepairRequest.ReportDivergence(ARC_ID, lost));
                cluster.waitUntil(
                        "n1 has a mark", () -> leader.findMachine().getDamage().hasMarks());

                assertThat(callNode("n1", new RepairRequest.PrepareReplay(ARC_ID, 1, List.of(lost))))
                        .isInstanceOf(RepairResponse.OutcomeList.class);

                SimulatedSavedFiles files = cluster.getNode("n1").getSavedFiles();
                assertThat(listSavedValues("n1", name -> name.startsWith("writes")))
                        .map(value -> value.replaceAll("\\s", ""))
                        .containsExactly(createValue(putCount - 1));
                // The first put precedes the snapshot, so the log has compacted it.
                assertThat(listSavedValues("n1", name -> name.startsWith("superseded"))
                                .reversed())
                        .map(value -> value.replaceAll("\\s", ""))
                        .isEqualTo(IntStream.range(1, putCount - 1)
                                .mapToObj(Scenario::createValue)
                                .toList());
                assertThat(files.getMaxAppendBytes()).isLessThan(2 << 20);
            } else if (second < putCount) {
                client.setPadding(() -> 1 << 18);
                client.put(PROFILE, createValue(second)).awaitValue();
            }
        });
    }

    @Test
    void leaderStopsAlthoughItsTemporaryFileIsDamaged() {
        assertMoveEnds(second -> {
            if (second == 3) {
                getDisk("n1").getLog().damageTemporaryFiles();
                AtomicBoolean isStopped = new AtomicBoolean();
                getLoop("n1")
                        .execute(() -> cluster.getNode("n1")
                                .getProcess()
                                .getEndpoint()
                                .prepareToStop(() -> isStopped.set(true)));
                cluster.waitUntil("n1 has completed its final checkpoint", isStopped::get);
                restartNodes(List.of("n1"));
            } else if (second < 3) {
                client.put(PROFILE, createValue(second)).awaitValue();
            }
        });
    }

    @Test
    @ExpectedFailure("the owners after the timeout")
    void moveEndsAlthoughTheWritesDuringItsSnapshotExceedTheSpareDiskSpace() {
        OWNERS.forEach(nodeId -> getDisk(nodeId).setSpareBytes(DOCUMENT_BYTES));

        assertMoveEnds(second -> client.put(PROFILE, createValue(second)).awaitValue());
    }

    private void assertMoveEnds(IntConsumer actionPerSecond) {
        client.setPadding(() -> DOCUMENT_BYTES);
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            client.put(ORDERS + "/" + index, createValue(index)).awaitValue();
        }
        operator.callController(new ControllerRequest.ChangeSettings(2L * DOCUMENT_BYTES, null, null))
                .awaitValue();
        List<String> targetOwners = List.of("n1", "n2", "n4");
        operator.requestMove(ARC_ID, targetOwners).awaitValue();

        for (int second = 0; second < TIMEOUT_SECONDS; second++) {
            actionPerSecond.accept(second);
            cluster.runFor(SECOND);
        }

        assertThat(inspector.getArc(PROFILE).owners())
                .as("the owners after the timeout")
                .containsExactlyInAnyOrderElementsOf(targetOwners);
    }
}
