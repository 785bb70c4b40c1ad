package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.checks.ExpiryMonitor;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExpiryTest extends ExpiryScenario {
    private static final long YEAR_SECONDS = TimeUnit.DAYS.toSeconds(365);

    ExpiryTest() {
        super(new ExpiryMonitor());
    }

    @Test
    void idleArcLogsNothingUntilTheExpiryTimeAndThenDeletesAtOnce() {
        putWithTtl(PROFILE, 2000);
        long expiryNanos = getExpiryNanos(PROFILE);
        // The results of the write are evicted meanwhile.
        cluster.runFor(900 * SECOND);
        long appliedIndex = inspector.getMachine("n1", ARC_ID).getAppliedIndex();

        cluster.runFor(expiryNanos - getNanos() - MILLISECOND);
        assertThat(inspector.getMachine("n1", ARC_ID).getAppliedIndex())
                .as("the log of the idle arc")
                .isEqualTo(appliedIndex);
        cluster.runFor(200 * MILLISECOND);

        assertExpired(PROFILE);
        assertRowsMatchDocuments();
    }

    @Test
    void shorterTtlPrecedesAnEarlierWrite() {
        putWithTtl(PROFILE, 500);
        cluster.runFor(SECOND);
        putWithTtl(PROFILE, 1);

        cluster.runFor(3 * SECOND);

        assertExpired(PROFILE);
        assertRowsMatchDocuments();
    }

    @Test
    void putWithoutTtlOutlivesTheRowThatItLeaves() {
        putWithTtl(PROFILE, 2);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        cluster.runFor(5 * SECOND);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertRowsMatchDocuments();
    }

    @Test
    void patchAndIncrementKeepTheExpiryTime() {
        putWithTtl(PROFILE, 2);
        client.write(List.of(Mutation.patch(PROFILE, "{\"other\":1}"))).awaitValue();
        client.write(List.of(ChangeSetScenario.createIncrement(1))).awaitValue();

        cluster.runFor(4 * SECOND);

        assertExpired(PROFILE);
    }

    @ParameterizedTest
    @EnumSource
    void expirySurvivesAChangeOfTheArcAndARestart(ArcChange change) {
        putWithTtl(BILLING, 60);
        putWithTtl(PROFILE, 60);
        long expiryNanos = getExpiryNanos(PROFILE);
        changeArc(change);
        restartNodes(cluster.getNodeIds());
        cluster.awaitHealthy();

        assertThat(getExpiryNanos(PROFILE)).isEqualTo(expiryNanos);
        cluster.runFor(expiryNanos - getNanos() + SECOND);

        assertExpired(BILLING);
        assertExpired(PROFILE);
    }

    @Test
    void drainPostponesTheExpiryUntilResume() {
        putWithTtl(PROFILE, 5);
        operator.awaitDrain(List.of("n2"));

        cluster.runFor(20 * SECOND);
        assertThat(client.awaitJson(PROFILE))
                .as("the document during the drain")
                .isEqualTo(OLD_VALUE);
        operator.awaitResume();
        cluster.runFor(4 * SECOND);

        assertExpired(PROFILE);
    }

    @Test
    void lockedDocumentWaitsForItsTransactionAndDelaysNoOther() {
        moveArc(splitBefore(ORDERS), OTHER_NODES);
        awaitPreferredLeaders();
        putWithTtl(ORDERS + "/1", 3);
        putWithTtl(ORDERS + "/2", 3);
        MessageHold finishes = holdMessages(envelope -> hasCall(envelope, CommitRequest.Finish.class));
        client.setTimeout(60 * SECOND);
        Reply<WriteResult> renewal = client.executeTransaction(
                List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(ORDERS + "/1", NEW_VALUE)), null);
        awaitHeldMessage(finishes);

        cluster.runFor(8 * SECOND);
        assertThat(countExpiries()).as("the expiries beside the lock").isEqualTo(1);
        finishes.release();
        renewal.awaitValue();
        cluster.runFor(4 * SECOND);

        assertThat(client.awaitJson(ORDERS + "/1")).isEqualTo(NEW_VALUE);
        assertRowsMatchDocuments();
    }

    @Test
    void backlogOfSeveralPagesIsDeleted() {
        Expiry expiry = new Expiry.At(EventLoop.WALL_CLOCK_ORIGIN_SECOND + getNanos() / SECOND + 5);
        for (int rootIndex = 2; rootIndex < 12; rootIndex++) {
            String root = "users/" + rootIndex;
            roots.add(root);
            writeWithExpiry(
                    expiry,
                    IntStream.range(0, 70)
                            .mapToObj(index -> Mutation.put(root + "/" + index, OLD_VALUE))
                            .toList());
        }

        cluster.runFor(6 * SECOND);

        assertThat(countExpiries()).as("the expiries of the backlog").isEqualTo(700);
        assertRowsMatchDocuments();
    }

    @Test
    void auditDeletesTheDistantRowOfADeletedDocument() {
        putWithTtl(BILLING, YEAR_SECONDS);
        putWithTtl(PROFILE, YEAR_SECONDS);
        client.delete(PROFILE).awaitValue();

        OWNERS.forEach(nodeId -> getLoop(nodeId).jumpClock(0, TimeUnit.DAYS.toMillis(1)));
        cluster.runFor(5 * SECOND);

        assertRowsMatchDocuments();
    }

    @Test
    void salvageThatLosesTheRowsRestoresThem() {
        putWithTtl(PROFILE, 100);
        long expiryNanos = getExpiryNanos(PROFILE);
        cluster.runFor(2 * SECOND);
        List<Integer> markCounts = new ArrayList<>();
        for (String nodeId : OWNERS) {
            getDisk(nodeId).getStore().injectRowDamage(Interval.ofDocument(inspector.getPosition(PROFILE)));
            getDisk(nodeId).getStore().verifyFiles(Long.MAX_VALUE, markCounts::add);
        }
        cluster.waitUntil("the damage is marked", () -> markCounts.size() == OWNERS.size());

        salvageDamagedOwners();
        assertThat(getExpiryNanos(PROFILE)).isEqualTo(expiryNanos);
        cluster.runFor(expiryNanos - getNanos() + SECOND);

        assertExpired(PROFILE);
    }
}
