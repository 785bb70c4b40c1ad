package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.QueryPage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Global and unique indexes. The row of {@link #value} and the two documents have three different leaders. */
class GlobalIndexTest extends IndexScenario {
    private static final String CART_ITEM = CART + "/1";
    private static final String SELLER_ORDER = SELLER_ORDERS + "/1";

    private int value;

    @Test
    void duplicateIsRefusedUntilItsValueIsReleased() {
        createIndex(/* isUnique= */ true);
        client.put(CART_ITEM, createValue(value)).awaitValue();

        Reply<WriteResult> duplicate =
                sendTransaction(createIncrement(STOCK, -1), Mutation.put(SELLER_ORDER, createValue(value)));

        assertThat(awaitErrorCode(duplicate)).isEqualTo(ErrorCode.UNIQUE_VIOLATION);
        assertThat(duplicate.getErrorMessage()).contains(SELLER_ORDER, INDEX).doesNotContain(CART_ITEM);
        assertThat(client.awaitJson(STOCK)).isEqualTo(formatCounter(INITIAL_STOCK));
        client.write(List.of(Mutation.deleteRecursive(CART))).awaitValue();
        client.put(SELLER_ORDER, createValue(value)).awaitValue();
        assertHolders(SELLER_ORDER);
    }

    @Test
    void transactionExchangesValuesButCannotRepeatOne() {
        createIndex(/* isUnique= */ true);
        client.put(CART_ITEM, createValue(value)).awaitValue();
        client.put(SELLER_ORDER, createValue(-1)).awaitValue();

        sendTransaction(Mutation.put(CART_ITEM, createValue(-1)), Mutation.patch(SELLER_ORDER, createValue(value)))
                .awaitValue();
        Reply<WriteResult> repetition =
                sendTransaction(Mutation.put(CART_ITEM, createValue(-2)), Mutation.put(SELLER_ORDER, createValue(-2)));

        assertThat(awaitErrorCode(repetition)).isEqualTo(ErrorCode.UNIQUE_VIOLATION);
        assertHolders(SELLER_ORDER);
    }

    @Test
    void claimOfARunningWriteIsNotTaken() {
        createIndex(/* isUnique= */ true);
        // The replies to repeated claims are held too, since they would reveal the second write to the first.
        MessageHold claimReplies = holdClaimReplies(Role.PRIMARY);
        Reply<Long> first = client.put(CART_ITEM, createValue(value));
        awaitHeldMessage(claimReplies);

        Reply<Long> second = client.put(SELLER_ORDER, createValue(value));
        cluster.runFor(200 * MILLISECOND);
        claimReplies.release();

        first.awaitValue();
        assertViolation(second);
    }

    @Test
    void claimOfAnIntentIsNotTaken() {
        createIndex(/* isUnique= */ true);
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> first = sendTransaction(
                Mutation.put(ORDERS + "/1", "{}"),
                createIncrement(STOCK, -1),
                Mutation.put(SELLER_ORDER, createValue(value)));
        awaitHeldMessage(finishes);

        Reply<Long> second = client.put(CART_ITEM, createValue(value));
        cluster.runFor(200 * MILLISECOND);
        finishes.release();

        first.awaitValue();
        assertViolation(second);
    }

    @Test
    void lateRemovalKeepsAnEntryThatWasClaimedAgain() {
        createIndex(/* isUnique= */ false);
        client.put(CART_ITEM, createValue(value)).awaitValue();
        MessageHold removals = holdRemovals();
        client.delete(CART_ITEM).awaitValue();
        awaitHeldMessage(removals);

        client.put(CART_ITEM, createValue(value)).awaitValue();
        removals.release();
        cluster.runFor(SECOND);

        assertHolders(CART_ITEM);
    }

    @Test
    void lookupFindsAValueThatMovesBetweenItsReads() {
        createIndex(/* isUnique= */ true);
        client.put(SELLER_ORDER, createValue(value)).awaitValue();
        MessageHold gets = holdGets(Role.SELLER_SECONDARY);
        Reply<QueryPage> lookup = new SelectiveReader(cluster, client).queryUnrecordedPage(createQuery());
        awaitHeldMessage(gets);

        sendTransaction(Mutation.delete(SELLER_ORDER), Mutation.put(CART_ITEM, createValue(value)))
                .awaitValue();
        gets.release();

        assertThat(lookup.awaitValue().documents())
                .as("the holders")
                .map(Document::getPath)
                .containsExactly(CART_ITEM);
    }

    @Test
    void lookupFindsAValueThatMovesDuringEachOfTwoRounds() {
        createIndex(/* isUnique= */ true);
        client.put(SELLER_ORDER, createValue(value)).awaitValue();
        cluster.runFor(SECOND);
        MessageHold removals = holdRemovals();
        MessageHold stampReplies = holdClaimReplies(Role.values());
        Reply<WriteResult> firstMove =
                sendTransaction(Mutation.delete(SELLER_ORDER), Mutation.put(CART_ITEM, createValue(value)));
        // The first call of a claim only learns the stamp of the row.
        awaitHeldMessage(stampReplies);
        MessageHold claimReplies = holdClaimReplies(Role.values());
        stampReplies.release();
        awaitHeldMessage(claimReplies);
        MessageHold firstGets = holdGets(Role.SELLER_SECONDARY);
        Reply<QueryPage> lookup = new SelectiveReader(cluster, client).queryUnrecordedPage(createQuery());
        awaitHeldMessage(firstGets);
        cluster.runFor(10 * MILLISECOND);
        claimReplies.release();
        firstMove.awaitValue();

        MessageHold secondGets = holdGets(Role.PRIMARY);
        firstGets.release();
        awaitHeldMessage(secondGets);
        cluster.runFor(10 * MILLISECOND);
        sendTransaction(Mutation.delete(CART_ITEM), Mutation.put(SELLER_ORDER, createValue(value)))
                .awaitValue();
        secondGets.release();

        assertThat(lookup.awaitValue().documents())
                .as("the holders")
                .map(Document::getPath)
                .containsExactly(SELLER_ORDER);
        removals.release();
    }

    @Test
    void duplicateFailsTheBuildAndNamesBothDocuments() {
        client.put(CART_ITEM, createValue(7)).awaitValue();
        client.put(SELLER_ORDER, "{\"value\":7.0}").awaitValue();

        defineIndex("*/*/*/*", IndexDefinition.Scope.GLOBAL, /* isUnique= */ true);

        assertThat(awaitBuild().failure()).contains(CART_ITEM, SELLER_ORDER);
        cluster.runFor(SECOND);
        client.put(ORDERS + "/1", createValue(7)).awaitValue();
    }

    @Test
    void pagesOfALookupOmitStaleEntries() {
        createIndex(/* isUnique= */ false);
        List<String> expected = new ArrayList<>();
        for (int id = 1; id <= 5; id++) {
            for (String collection : List.of(CART, ORDERS, SELLER_ORDERS)) {
                client.put(collection + "/" + id, createValue(value)).awaitValue();
            }
            expected.addAll(List.of(CART + "/" + id, SELLER_ORDERS + "/" + id));
        }
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();

        List<String> paths = new ArrayList<>();
        String cursor = null;
        do {
            QueryPage page = awaitPage(createQuery().withLimit(3).withCursor(cursor));
            page.documents().forEach(document -> paths.add(document.getPath()));
            cursor = page.cursor();
        } while (cursor != null);

        assertThat(paths).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void salvageOfAnEntryRebuildsItFromAnotherArc() {
        createIndex(/* isUnique= */ true);
        client.put(SELLER_ORDER, createValue(value)).awaitValue();
        cluster.runFor(2 * SECOND);
        long buildEpoch = getIndex().buildEpoch();
        Interval owners = Interval.ofRootHash(getRowOwner(value));
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().injectRowDamage(owners));
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().verifyFiles(Long.MAX_VALUE, _ -> {}));
        cluster.runFor(5 * SECOND);

        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
        cluster.awaitHealthy();
        cluster.waitUntil("the index is built again", () -> getIndex().buildEpoch() > buildEpoch);
        awaitBuild();

        assertHolders(SELLER_ORDER);
        assertViolation(client.put(CART_ITEM, createValue(value)));
    }

    private void createIndex(boolean isUnique) {
        defineIndex("*/*/*/*", IndexDefinition.Scope.GLOBAL, isUnique);
        awaitBuild();
        Extent extent = inspector.getArc(STOCK).extent();
        value = IntStream.range(0, 10_000)
                .filter(candidate -> extent.contains(getRowOwner(candidate)))
                .findFirst()
                .orElseThrow();
    }

    private MessageHold holdClaimReplies(Role... deciders) {
        Set<Long> claimCallIds = new HashSet<>();
        return holdMessages(envelope -> {
            if (envelope.message() instanceof PeerMessage.Call(long callId, CommitRequest.UpdateEntry _)) {
                claimCallIds.add(callId);
            }
            return Arrays.stream(deciders).anyMatch(role -> role.leaderId.equals(envelope.receiverId()))
                    && envelope.message() instanceof PeerMessage.CallReply(long callId, Response _)
                    && claimCallIds.contains(callId);
        });
    }

    private MessageHold holdRemovals() {
        return holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Call(long _, CommitRequest.UpdateEntry update)
                        && !update.removed().isEmpty());
    }

    private MessageHold holdGets(Role role) {
        long arcId = getArcId(role);
        return holdMessages(envelope ->
                (envelope.message() instanceof Request.TentativeRead tentative ? tentative.read() : envelope.message())
                                instanceof Request.Read read
                        && read.arcId() == arcId);
    }

    private Position getRowOwner(int indexedValue) {
        byte[] values = new CompiledIndex(getIndex().id(), getIndex().definition())
                .findValues(createValue(indexedValue).getBytes(UTF_8));
        return GlobalEntry.getOwner(getIndex().id(), Objects.requireNonNull(values));
    }

    private IndexQuery createQuery() {
        return IndexQuery.ofGlobal(INDEX, value);
    }

    private void assertHolders(String... paths) {
        assertThat(listPaths(createQuery())).as("the holders").containsExactly(paths);
    }

    private static void assertViolation(Reply<Long> write) {
        assertThat(write.awaitCompletion().findErrorCode())
                .as("the second write")
                .isEqualTo(ErrorCode.UNIQUE_VIOLATION);
    }
}
