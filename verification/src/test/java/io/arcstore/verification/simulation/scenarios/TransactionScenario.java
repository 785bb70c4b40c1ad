package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The base of scripts with checkouts. Both roots are split, so that a checkout has a part of each kind, each on a leader of its own.
 * After each script no arc may keep an intent or a commit row.
 */
abstract class TransactionScenario extends ChangeSetScenario {
    static final String SELLER = "sellers/1";
    static final String STOCK = SELLER + "/stock";
    static final String SELLER_ORDERS = SELLER + "/orders";
    static final String CART = ROOT + "/cart";
    static final int INITIAL_STOCK = 20;

    /** The index of the increment in a checkout. */
    static final int STOCK_INDEX = 3;

    enum Role {
        DECIDER(STOCK, "n1", OWNERS),
        SELLER_SECONDARY(SELLER_ORDERS, "n4", OTHER_NODES),
        PRIMARY(CART, "n2", OWNERS),
        SECONDARY(ORDERS, "n5", OTHER_NODES);

        final String coordinate;
        final String leaderId;

        @SuppressWarnings("ImmutableEnumChecker")
        final List<String> ownerIds;

        Role(String coordinate, String leaderId, List<String> ownerIds) {
            this.coordinate = coordinate;
            this.leaderId = leaderId;
            this.ownerIds = ownerIds;
        }
    }

    @BeforeEach
    final void createArcs() {
        roots.add(SELLER);
        client.put(STOCK, formatCounter(INITIAL_STOCK)).awaitValue();
        splitBefore(inspector.getPosition(SELLER).isBefore(inspector.getPosition(ROOT)) ? ROOT : SELLER);
        splitBefore(SELLER + "/products");
        splitBefore(ORDERS);
        for (Role role : Role.values()) {
            if (!role.ownerIds.equals(OWNERS)) {
                moveArc(getArcId(role), role.ownerIds);
            }
            if (!cluster.getTopology()
                    .getPlacement(getArcId(role))
                    .preferredLeader()
                    .equals(role.leaderId)) {
                operator.requestLeader(getArcId(role), role.leaderId).awaitValue();
            }
        }
        awaitPreferredLeaders();
        assertThat(Role.values()).allMatch(role -> role.leaderId.equals(inspector.findLeader(getArcId(role))));
        client.setTimeout(30 * SECOND);
    }

    @AfterEach
    final void checkRows() {
        healCluster();
        cluster.runFor(3 * SECOND);
        awaitNoRows();
    }

    final void awaitNoRows() {
        cluster.waitUntil(
                "no replica has a transaction row",
                () -> cluster.getNodeIds().stream()
                        .flatMap(nodeId -> inspector.listReplicas(nodeId).stream())
                        .map(ArcReplica::findMachine)
                        .allMatch(machine ->
                                machine == null || machine.getTransactionRows().isEmpty()));
    }

    /** The primary of the shopper has the first operation, and so the idempotency key. */
    static List<Mutation> createCheckout(int orderId) {
        return List.of(
                Mutation.put(CART + "/" + orderId, createValue(orderId)).withIfAbsent(),
                Mutation.put(ORDERS + "/" + orderId, createValue(orderId)).withIfAbsent(),
                Mutation.put(SELLER_ORDERS + "/" + orderId, createValue(orderId))
                        .withIfAbsent(),
                createIncrement(STOCK, -1));
    }

    static Mutation createIncrement(String coordinate, int amount) {
        return Mutation.increment(
                coordinate, new Mutation.Increment("count", amount, 0, Integer.MAX_VALUE, /* createsDocument= */ true));
    }

    final Reply<WriteResult> sendCheckout(int orderId) {
        return client.executeTransaction(createCheckout(orderId), null);
    }

    final Reply<WriteResult> sendTransaction(Mutation... mutations) {
        return client.executeTransaction(List.of(mutations), null);
    }

    /** Asserts that the checkout of order 1 is the only one, and is whole, or else that there is none. */
    final void assertCheckout(boolean isApplied) {
        assertThat(client.awaitJson(STOCK))
                .as("the stock")
                .isEqualTo(formatCounter(INITIAL_STOCK - (isApplied ? 1 : 0)));
        for (String collection : List.of(CART, ORDERS, SELLER_ORDERS)) {
            assertThat(client.awaitJson(collection + "/1"))
                    .as("the order in " + collection)
                    .isEqualTo(isApplied ? createValue(1) : null);
        }
    }

    final long getArcId(Role role) {
        return inspector
                .getArc(role.coordinate + (role == Role.DECIDER ? "" : "/1"))
                .id();
    }

    /** Returns the state machine on the node that leads at the start. */
    final ArcStateMachine getMachine(Role role) {
        return Objects.requireNonNull(Objects.requireNonNull(inspector.findReplica(role.leaderId, getArcId(role)))
                .findMachine());
    }

    final TransactionRows getRows(Role role) {
        return getMachine(role).getTransactionRows();
    }

    final void awaitIntent(Role role) {
        cluster.waitUntil(role + " has an intent", () -> getRows(role).hasIntent());
    }

    final MessageHold holdCalls(Class<? extends CommitRequest> type, Role receiver) {
        long arcId = getArcId(receiver);
        return holdMessages(envelope -> envelope.message() instanceof PeerMessage.Call(long _, CommitRequest request)
                && type.isInstance(request)
                && request.arcId() == arcId);
    }

    /** Holds the replies of the leader of {@code sender}, also those to a follower that relays a call. */
    final MessageHold holdReplies(Class<? extends CommitResponse> type, Role sender) {
        return holdMessages(envelope -> envelope.senderId().equals(sender.leaderId)
                && envelope.message() instanceof PeerMessage.CallReply reply
                && type.isInstance(reply.response()));
    }

    /** Keeps every leader of the arc from committing. */
    final MessageHold holdAcknowledgements(Role role) {
        long heldArcId = getArcId(role);
        return holdMessages(envelope ->
                envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.AppendAccepted _)
                        && arcId == heldArcId);
    }

    final void assertUnanswered(Reply<?> reply, String description) {
        cluster.runFor(400 * MILLISECOND);
        assertThat(reply.isDone()).as(description).isFalse();
    }

    final long sumCounters(String name) {
        return cluster.getNodeIds().stream()
                .mapToLong(nodeId -> getCounter(nodeId, name))
                .sum();
    }
}
