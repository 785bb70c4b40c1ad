package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower stops with the intent or the commit row of one checkout, and returns by a delta during another. */
class ReturningParticipantTest extends TransactionScenario {
    @ParameterizedTest
    @EnumSource(names = {"DECIDER", "SECONDARY"})
    void returningReplicaHasOnlyTheRowsOfTheOpenTransaction(Role role) {
        String nodeId = role.ownerIds.getLast();
        client.put(role.coordinate + "/unchanged", OLD_VALUE).awaitValue();
        MessageHold firstFinishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> first = sendCheckout(1);
        awaitHeldMessage(firstFinishes);
        cluster.runFor(2 * SECOND);
        getDisk(nodeId).getStore().flush(() -> {});
        cluster.runFor(SECOND);
        List<String> oldRows = listRows(nodeId, role);
        cluster.getNode(nodeId).kill();
        firstFinishes.release();
        first.awaitValue();
        client.setPadding(() -> 1 << 13);
        client.put(role.coordinate + "/large", NEW_VALUE).awaitValue();
        client.setPadding(() -> 0);
        cluster.runFor(2 * SECOND);
        MessageHold secondFinishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> second = sendCheckout(2);
        awaitHeldMessage(secondFinishes);

        cluster.getNode(nodeId).start();
        cluster.runFor(3 * SECOND);

        assertThat(getCounter(nodeId, "migrated_bytes_reused")).isPositive();
        assertThat(listRows(nodeId, role))
                .isNotEmpty()
                .isEqualTo(listRows(role.leaderId, role))
                .doesNotContainAnyElementsOf(oldRows);
        secondFinishes.release();
        second.awaitValue();
    }

    private List<String> listRows(String nodeId, Role role) {
        ArcReplica replica = Objects.requireNonNull(inspector.findReplica(nodeId, getArcId(role)));
        return Objects.requireNonNull(replica.findMachine()).getTransactionRows().listRows().stream()
                .map(Codec.of(TransactionRow.class)::encode)
                .map(HexFormat.of()::formatHex)
                .toList();
    }
}
