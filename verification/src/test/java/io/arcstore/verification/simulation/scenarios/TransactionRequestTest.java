package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.Role;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TransactionHeader;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fields of a request that the simulated clients do not set, or set only correctly. */
class TransactionRequestTest extends TransactionScenario {
    private static final long DEADLINE_MILLIS = 1000;

    private long clockMillis;

    /** The arc of the root decides, although it has none of the documents. */
    @Test
    void batchOfAnOlderClientIsDecidedByTheFirstPartition() {
        Request.Write batch = createDeletes(null, ORDERS + "/1", PROFILE);

        long version = awaitResponse(sendWrite(batch))
                .requireType(Response.WriteResult.class)
                .version();
        assertThat(awaitResponse(sendWrite(batch))
                        .requireType(Response.WriteResult.class)
                        .version())
                .as("the version of the retry")
                .isEqualTo(version);
        assertThat(getMachine(Role.SECONDARY).getLastVersion()).isEqualTo(version);
    }

    @Test
    void attemptIsNotDecidedAfterItsDeadline() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        MessageHold votes = holdReplies(CommitResponse.Vote.class, Role.SECONDARY);
        List<Response> responses = sendWrite(createDeletes(null, CART, PROFILE).withDeadline(DEADLINE_MILLIS));
        awaitHeldMessage(votes);
        clockMillis = DEADLINE_MILLIS;
        votes.release();

        Response response = awaitResponse(responses);
        assertThat(client.awaitJson(PROFILE)).as("the documents of the batch").isEqualTo(OLD_VALUE);
        assertThat(((Response.ErrorResponse) response).message()).contains("deadline");
    }

    @Test
    void clientReturnsThePositionOfEachPart() {
        sendCheckout(1).awaitValue();
        long finishIndex = getMachine(Role.SECONDARY).getAppliedIndex();
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        sendCheckout(2);
        awaitHeldMessage(prepares);

        CommitRequest.Prepare prepare = (CommitRequest.Prepare)
                ((PeerMessage.Call) prepares.getHeldMessages().getFirst().message()).request();
        assertThat(Objects.requireNonNull(prepare.seenPosition()).index()).isEqualTo(finishIndex);
    }

    @Test
    void deciderLearnsANewLeaderFromTheFollowerThatRelaysItsStep() {
        sendCheckout(1).awaitValue();
        operator.requestLeader(getArcId(Role.SECONDARY), "n6").awaitValue();
        awaitPreferredLeaders();
        sendCheckout(2).awaitValue();
        sendCheckout(3).awaitValue();

        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        sendCheckout(4);
        awaitHeldMessage(prepares);
        assertThat(prepares.getHeldMessages().getFirst().receiverId()).isEqualTo("n6");
    }

    @Test
    void partThatLacksASeenPositionRefusesTheTransaction() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        ArcStateMachine machine = getMachine(Role.SECONDARY);
        ArcPosition lost = machine.getLineage()
                .createPosition(machine.getArc(), machine.getAppliedTerm(), machine.getAppliedIndex() + 100);
        TransactionHeader header =
                new TransactionHeader(0, List.of(new TransactionHeader.SeenPosition(lost.arcId(), lost)));

        assertThat(awaitResponse(sendWrite(createDeletes(header, CART, PROFILE))))
                .isEqualTo(new Response.PositionRefusal(false, lost.arcId()));
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1, 2})
    void deciderMustBeAStatementInTheRootOfTheWrite(int deciderIndex) {
        Response response =
                awaitResponse(sendWrite(createDeletes(new TransactionHeader(deciderIndex, List.of()), CART, STOCK)));

        assertThat(((Response.ErrorResponse) response).code())
                .isEqualTo(deciderIndex == 1 ? ErrorCode.NOT_LOCAL : ErrorCode.INVALID_REQUEST);
    }

    /** Without {@code header}, it has the form of release 0.3.1. It goes to the first partition of the shopper. */
    private Request.Write createDeletes(@Nullable TransactionHeader header, String... coordinates) {
        ArcStateMachine machine = getMachine(Role.PRIMARY);
        List<io.arcstore.protocol.Mutation> deletes = Stream.of(coordinates)
                .map(coordinate -> new io.arcstore.protocol.Mutation(
                        io.arcstore.protocol.Mutation.Kind.DELETE,
                        inspector.getPosition(coordinate),
                        new byte[0],
                        io.arcstore.protocol.Mutation.ANY_VERSION))
                .toList();
        return new Request.Write(
                machine.getArc().id(),
                machine.getArc().getEpoch(),
                new RequestId(7, 1),
                machine.getAppliedIndex(),
                false,
                header == null,
                inspector.getPosition(ROOT),
                deletes,
                List.of(),
                null,
                Request.Write.NO_DEADLINE,
                null,
                null,
                header,
                RestoreRun.NO_ID);
    }

    private List<Response> sendWrite(Request.Write write) {
        ReplyChannel channel = new ReplyChannel() {
            @Override
            public boolean hasCapacity() {
                return true;
            }

            @Override
            public long getClockMillis() {
                return clockMillis;
            }
        };
        List<Response> responses = new ArrayList<>();
        String nodeId = Role.PRIMARY.leaderId;
        getLoop(nodeId)
                .post(
                        0,
                        () -> cluster.getNode(nodeId)
                                .getProcess()
                                .getEndpoint()
                                .onRequest(write, channel, responses::add));
        return responses;
    }

    private Response awaitResponse(List<Response> responses) {
        cluster.waitUntil("the write is answered", () -> !responses.isEmpty());
        return responses.getFirst();
    }
}
