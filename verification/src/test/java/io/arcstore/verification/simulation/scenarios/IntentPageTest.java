package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Role;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.IntentReport;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.CapturedArc;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages, gets and backups of a split root while a transaction is between its prepare and its last finish. */
class IntentPageTest extends TransactionScenario {
    private static final SubringQuery CART_ITEMS = SubringQuery.ofDescendants(CART, 1, 10, false);
    private static final SubringQuery ALL_ORDERS = SubringQuery.ofDescendants(ORDERS, 1, 10, false);
    private static final List<SubringQuery> SHOPPER_PAGE = List.of(CART_ITEMS, ALL_ORDERS);
    private static final List<SubringQuery> SELLER_PAGE =
            List.of(SubringQuery.ofDescendants(SELLER_ORDERS, 1, 10, true), SubringQuery.ofDocument(STOCK));

    enum Coordinator {
        CLIENT,
        NODE
    }

    @ParameterizedTest
    @EnumSource
    void pageShowsATransactionOnceItsPrimaryHasFinished(Coordinator coordinator) {
        Reply<WriteResult> checkout = stopBeforeSecondaries(createCheckout(1));
        SimulatedClient reader = createReader(coordinator);

        assertThat(readPage(reader, SHOPPER_PAGE))
                .as("the page beside a visible intent")
                .containsExactly(createValue(1), createValue(1));
        assertThat(readPage(reader, SELLER_PAGE))
                .as("the page beside a visible intent")
                .containsExactly(createValue(1), formatCounter(INITIAL_STOCK - 1));
        assertThat(checkout.isDone()).isFalse();
    }

    @Test
    void countIncludesAVisibleIntent() {
        client.put(ORDERS + "/0", OLD_VALUE).awaitValue();
        stopBeforeSecondaries(createCheckout(1));
        SelectiveReader reader = new SelectiveReader(cluster, client);

        for (int limit : List.of(1, 2, Integer.MAX_VALUE)) {
            Page page = reader.read(List.of(new FilteredQuery(ALL_ORDERS.withLimit(limit), null, null, true)))
                    .awaitValue();
            assertThat(page.subrings().getFirst().count()).isEqualTo(Math.min(limit, 2));
        }
    }

    @Test
    void scanWaitsForAnIntentThatAPageHasShown() {
        stopBeforeSecondaries(createCheckout(1));
        assertThat(client.awaitJson(ORDERS + "/1")).isNotNull();
        FilteredQuery everything = new FilteredQuery(ALL_ORDERS, null, null, false);

        Reply<List<Document>> scan =
                new SelectiveReader(cluster, client).scan(ORDERS + "/*", everything, 1, 10, List.of(ORDERS + "/1"));
        cluster.runFor(100 * MILLISECOND);
        healCluster();

        assertThat(scan.awaitValue()).hasSize(1);
    }

    @Test
    void getShowsAVisibleIntentWithTheVersionOfItsTransaction() {
        Reply<WriteResult> checkout = stopBeforeSecondaries(createCheckout(1));
        List<Page> pages = new ArrayList<>();

        // The first read on each node fills its cache, and the second is a hit.
        for (String nodeId : Role.SECONDARY.ownerIds) {
            SimulatedClient reader = createClientOf(nodeId, Role.SECONDARY.leaderId);
            pages.add(reader.get(ORDERS + "/1").awaitValue());
            pages.add(reader.get(ORDERS + "/1").awaitValue());
        }

        healCluster();
        long version = checkout.awaitValue().version();
        assertThat(pages)
                .as("the gets beside a visible intent")
                .allSatisfy(page -> assertThat(page.subrings().getFirst().documents())
                        .singleElement()
                        .satisfies(document -> assertThat(document.getVersion()).isEqualTo(version)));
    }

    @ParameterizedTest
    @EnumSource
    void pageIgnoresAnUndecidedIntentAndCallsNoArcOfAnotherRoot(Coordinator coordinator) {
        holdReplies(CommitResponse.Prepared.class, Role.SELLER_SECONDARY);
        sendCheckout(1);
        awaitIntent(Role.PRIMARY);
        awaitIntent(Role.SECONDARY);
        Set<Long> readArcIds = new HashSet<>();
        cluster.getNetwork().addCallObserver(request -> {
            readArcIds.add(findReadArcId(request));
            return _ -> {};
        });
        cluster.getNetwork().addObserver(envelope -> readArcIds.add(findReadArcId(envelope.message())));
        SimulatedClient reader = createReader(coordinator);

        assertThat(readPage(reader, SHOPPER_PAGE))
                .as("the page beside an undecided intent")
                .isEmpty();
        assertThat(readPage(reader, List.of(SubringQuery.ofDocument(ORDERS + "/1"))))
                .as("the page beside an undecided intent")
                .isEmpty();
        assertThat(readArcIds).containsOnly(-1L, getArcId(Role.PRIMARY), getArcId(Role.SECONDARY));
    }

    @Test
    void readThatNoIntentChangesNeedsOnlyItsOwnPartition() {
        client.put(ORDERS + "/0", OLD_VALUE).awaitValue();
        client.put(ORDERS + "/0/item", OLD_VALUE).awaitValue();
        stopBeforeSecondaries(createCheckout(1));
        long publishedCount = sumCounters("published_reads");

        assertThat(client.awaitJson(ORDERS + "/0")).isEqualTo(OLD_VALUE);
        assertThat(readPage(client, List.of(SubringQuery.ofDescendants(ORDERS, 2, 1, false))))
                .containsExactly(OLD_VALUE);

        assertThat(sumCounters("cross_arc_reads")).isZero();
        assertThat(sumCounters("published_reads")).isGreaterThan(publishedCount);
    }

    @ParameterizedTest
    @EnumSource
    void pageIsRefilledAfterTheDeletesOfAnIntent(Coordinator coordinator) {
        for (int orderId = 1; orderId <= 6; orderId++) {
            client.put(ORDERS + "/" + orderId, createValue(orderId)).awaitValue();
        }
        List<Mutation> mutations = new ArrayList<>(List.of(Mutation.put(CART + "/1", NEW_VALUE)));
        IntStream.of(1, 2, 3, 6).forEach(orderId -> mutations.add(Mutation.deleteRecursive(ORDERS + "/" + orderId)));
        stopBeforeSecondaries(mutations);

        Reply<Page> page = createReader(coordinator).read(List.of(CART_ITEMS, ALL_ORDERS.withLimit(2)));

        assertThat(awaitValues(page))
                .as("the refilled page")
                .containsExactly(NEW_VALUE, createValue(4), createValue(5));
        assertThat(page.awaitValue().subrings().getLast().cursor())
                .as("the cursor of the refilled page")
                .isNull();
    }

    @ParameterizedTest
    @EnumSource
    void scanOfAHotPartitionReturnsOnlyThePositionsOfItsIntents(Coordinator coordinator) {
        stopBeforeSecondaries(createCheckout(1));
        sendCheckout(2);
        cluster.waitUntil(
                "both are visible", () -> getRows(Role.PRIMARY).listCommits().size() == 2);
        holdReplies(CommitResponse.Prepared.class, Role.SELLER_SECONDARY);
        sendCheckout(3);
        cluster.waitUntil(
                "the secondary has three intents",
                () -> getRows(Role.SECONDARY).listIntents().size() == 3);
        List<IntentOverlay.Intent> sentIntents = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            IntentReport report = findReport(envelope.message());
            if (report != null) {
                report.overlays().forEach(overlay -> sentIntents.addAll(overlay.intents()));
            }
        });
        SimulatedClient reader = createReader(coordinator);

        assertThat(readPage(
                        reader,
                        List.of(SubringQuery.ofDocument(BILLING), SubringQuery.ofDescendants(ORDERS, 1, 1, true))))
                .containsExactly(createValue(2));
        assertThat(sentIntents)
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(intent -> intent.puts().isEmpty());
    }

    @Test
    void pageShowsTheResultOfALargePatchInAnIntent() {
        String padding = "x".repeat(1 << 17);
        client.put(ORDERS + "/1", "{\"padding\":\"" + padding + "\"}").awaitValue();
        stopBeforeSecondaries(List.of(Mutation.put(CART + "/1", NEW_VALUE), Mutation.patch(ORDERS + "/1", NEW_VALUE)));

        assertThat(getRows(Role.SECONDARY).getByteCount()).isLessThan(padding.length());
        assertThat(client.awaitJson(ORDERS + "/1")).contains(padding, "new");
        assertThat(awaitValues(client.read(SHOPPER_PAGE))).last().asString().contains("new");
        Interval root = Interval.ofSubtree(inspector.getPosition(ROOT));
        assertThat(readSnapshots(client.captureInterval(root).awaitValue(), root)
                        .get(ORDERS + "/1"))
                .contains(padding, "new");
    }

    /** The page has scanned the orders before the prepare, and scans the cart after the finish of the primary. */
    @Test
    void intentBetweenTheScansMakesTheValidationFail() {
        MessageHold cartScans = holdScans(Role.PRIMARY);
        Reply<Page> page = client.read(SHOPPER_PAGE);
        awaitHeldMessage(cartScans);
        cluster.runFor(10 * MILLISECOND);

        stopBeforeSecondaries(createCheckout(1));
        cartScans.release();

        assertThat(awaitValues(page))
                .as("the page that has scanned before the intent")
                .containsExactly(createValue(1), createValue(1));
    }

    /** The primary only checks a document, so its commit row is all that changes there. */
    @Test
    void commitRowBetweenTheScansMakesTheValidationFail() {
        List<SubringQuery> query = List.of(ALL_ORDERS);
        splitBefore(ORDERS + "/5");
        MessageHold primaryFinish = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        client.executeTransaction(
                List.of(
                        Mutation.check(CART).withIfAbsent(),
                        Mutation.put(ORDERS + "/1", createValue(1)),
                        createIncrement(STOCK, -1)),
                null);
        awaitHeldMessage(primaryFinish);
        SimulatedClient reader = createReader(Coordinator.CLIENT);
        assertThat(readPage(reader, query)).isEmpty();
        MessageHold orderScans = holdMessages(envelope -> envelope.senderId().equals(reader.getId())
                && findReadArcId(envelope.message()) != getArcId(Role.PRIMARY)
                && findReadArcId(envelope.message()) != -1);
        Reply<Page> page = reader.read(query);
        awaitHeldMessage(orderScans);
        cluster.runFor(10 * MILLISECOND);

        primaryFinish.release();
        cluster.waitUntil(
                "the primary has finished", () -> !getRows(Role.PRIMARY).hasIntent());
        assertThat(client.awaitJson(ORDERS + "/1")).isEqualTo(createValue(1));
        client.put(ORDERS + "/2", createValue(2)).awaitValue();
        orderScans.release();

        assertThat(awaitValues(page))
                .as("the page that has scanned before the commit row")
                .containsExactly(createValue(1), createValue(2));
    }

    @Test
    void repeatedPageScansThePrimaryBesideTheOtherPartitions() {
        splitBefore(ORDERS + "/5");
        stopBeforeSecondaries(createCheckout(1));
        assertThat(readPage(client, List.of(ALL_ORDERS))).containsExactly(createValue(1));
        MessageHold scans = holdMessages(envelope -> findReadArcId(envelope.message()) != -1);

        Reply<Page> page = client.read(List.of(ALL_ORDERS));
        awaitHeldMessage(scans);

        assertThat(scans.getHeldMessages())
                .extracting(envelope -> findReadArcId(envelope.message()))
                .as("the arcs of the first step")
                .contains(getArcId(Role.PRIMARY), getArcId(Role.SECONDARY));
        scans.release();
        assertThat(awaitValues(page)).containsExactly(createValue(1));
    }

    /** The owners of the intent miss the split, and so name the parent of the arc that has the commit row. */
    @ParameterizedTest
    @EnumSource
    void pageFindsACommitRowThatASplitHasMoved(Coordinator coordinator) {
        stopBeforeSecondaries(createCheckout(1));
        holdMessagesTo(Role.SECONDARY.leaderId, PeerMessage.TopologyUpdate.class);
        splitBefore(CART);

        assertThat(readPage(createReader(coordinator), List.of(SubringQuery.ofDocument(BILLING), ALL_ORDERS)))
                .as("the page after the split of the primary")
                .containsExactly(createValue(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void pagesReplaceALateLeaderUnlessItsArcIsBusyWithTransactions(int checkoutCount) {
        holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        client.put(STOCK, formatCounter(checkoutCount)).awaitValue();
        IntStream.rangeClosed(1, checkoutCount).forEach(this::sendCheckout);
        cluster.waitUntil(
                "all are decided", () -> getRows(Role.DECIDER).listCommits().size() == checkoutCount);
        cluster.runFor(50 * MILLISECOND);
        enableUntilHealed(isSlow ->
                cluster.getNetwork().getInterface(Role.DECIDER.leaderId).setDelay(isSlow ? 30 * MILLISECOND : 0));

        for (int count = 0; count < 5; count++) {
            createReader(Coordinator.CLIENT).read(SELLER_PAGE).awaitCompletion();
        }

        assertThat(sumCounters("forwarded_steps")).isPositive();
        assertThat(sumCounters("late_leaders_replaced") > 0).isEqualTo(checkoutCount == 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.9})
    void slowNodeKeepsABusyArcOnlyIfItsLoopIsBusy(double utilization) {
        holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        client.put(STOCK, formatCounter(70)).awaitValue();
        IntStream.rangeClosed(1, 70).forEach(this::sendCheckout);
        cluster.waitUntil(
                "all are decided", () -> getRows(Role.DECIDER).listCommits().size() == 70);
        String leaderId = Role.DECIDER.leaderId;
        cluster.getNode(leaderId).getProcess().getLoop().setUtilization(utilization);

        enableUntilHealed(
                isSlow -> cluster.getNetwork().getInterface(leaderId).setDelay(isSlow ? 30 * MILLISECOND : 0));
        cluster.runFor(4 * SECOND);

        assertThat(getCounter(leaderId, "slow_rounds")).isPositive();
        assertThat(leaderId.equals(inspector.findLeader(getArcId(Role.DECIDER))))
                .isEqualTo(utilization > 0.5);
    }

    @Test
    void stepOfAnOldClientIsRefusedIfAnIntentChangesItsResult() {
        stopBeforeSecondaries(createCheckout(1));

        assertThat(sendOldScanStep(ORDERS + "/1").awaitValue())
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        assertThat(sendOldScanStep(ORDERS + "/2").awaitValue()).isInstanceOf(Response.ReadResult.class);
    }

    @Test
    void backupHasTheVisibleIntentsAndNoOthers() {
        for (int orderId = 2; orderId <= 4; orderId++) {
            client.put(ORDERS + "/" + orderId, OLD_VALUE).awaitValue();
        }
        stopBeforeSecondaries(List.of(
                Mutation.put(CART + "/1", NEW_VALUE),
                Mutation.put(ORDERS + "/1", NEW_VALUE),
                Mutation.delete(ORDERS + "/2"),
                Mutation.delete(ORDERS + "/3"),
                Mutation.put(ORDERS + "/5", NEW_VALUE)));
        holdReplies(CommitResponse.Prepared.class, Role.SELLER_SECONDARY);
        sendCheckout(6);
        cluster.waitUntil(
                "the secondary has both intents",
                () -> getRows(Role.SECONDARY).listIntents().size() == 2);

        Interval root = Interval.ofSubtree(inspector.getPosition(ROOT));
        List<CapturedArc> arcs = client.captureInterval(root).awaitValue();
        healCluster();
        awaitNoRows();

        assertThat(arcs).anyMatch(CapturedArc::hasWriteIntent);
        assertThat(readSnapshots(arcs, root))
                .as("the backup beside intents")
                .isEqualTo(Map.of(
                        CART + "/1", NEW_VALUE,
                        ORDERS + "/1", NEW_VALUE,
                        ORDERS + "/4", OLD_VALUE,
                        ORDERS + "/5", NEW_VALUE));
    }

    @Test
    void captureOfAnOldClientWaitsForTheIntents() {
        stopBeforeSecondaries(createCheckout(1));
        Arc arc = inspector.getArc(ORDERS + "/1");

        Reply<Response> capture = operator.callNode(
                Role.SECONDARY.leaderId,
                new BackupRequest.CaptureArc(
                        arc.id(), arc.extent(), 1, 0, /* isRetained= */ true, /* appliesIntents= */ false));

        assertUnanswered(capture, "the capture beside an intent");
        healCluster();
        assertThat(capture.awaitValue()).isInstanceOf(Response.PartitionResult.class);
    }

    /** Sends a transaction, and returns once it is visible in the root of the shopper, whose secondary keeps its intent. */
    private Reply<WriteResult> stopBeforeSecondaries(List<Mutation> mutations) {
        holdCalls(CommitRequest.Finish.class, Role.SELLER_SECONDARY);
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> reply = client.executeTransaction(mutations, null);
        awaitHeldMessage(finishes);
        return reply;
    }

    private SimulatedClient createReader(Coordinator coordinator) {
        SimulatedClient reader = createClientOf(cluster.getNodeIds().toArray(String[]::new));
        if (coordinator == Coordinator.NODE) {
            reader.getProcess().refusePartitionSteps();
        }
        reader.setTimeout(SECOND);
        return reader;
    }

    private static List<String> readPage(SimulatedClient reader, List<SubringQuery> queries) {
        return awaitValues(reader.read(queries));
    }

    private MessageHold holdScans(Role role) {
        long arcId = getArcId(role);
        return holdMessages(envelope -> findReadArcId(envelope.message()) == arcId);
    }

    /** Returns -1 unless {@code message} is a read. */
    private static long findReadArcId(Object message) {
        return switch (message) {
            case Request.Read read -> read.arcId();
            case Request.TentativeRead tentative -> tentative.read().arcId();
            case PartitionRequest.ReadPartition read -> read.arcId();
            case PeerMessage.Call call -> findReadArcId(call.request());
            default -> -1;
        };
    }

    private static @Nullable IntentReport findReport(Object message) {
        return switch (message) {
            case Response.ReadResult result
            when result.partitionState() != null -> result.partitionState().intents();
            case Response.PartitionResult result -> result.intents();
            case PeerMessage.CallReply reply -> findReport(reply.response());
            default -> null;
        };
    }

    private Reply<Response> sendOldScanStep(String coordinate) {
        Arc arc = inspector.getArc(coordinate);
        PartitionStep step = new PartitionStep(
                PartitionStep.Kind.SCAN,
                arc.splitEpoch(),
                1,
                0,
                0,
                1 << 20,
                false,
                /* appliesIntents= */ false,
                false,
                List.of());
        List<Scan> scans = List.of(Scan.ofDocument(inspector.getPosition(coordinate)));
        return operator.callNode(
                Role.SECONDARY.leaderId,
                new Request.Read(arc.id(), arc.getEpoch(), inspector.getPosition(ROOT), scans, step));
    }

    /** Reads one document per request. */
    private Map<String, String> readSnapshots(List<CapturedArc> arcs, Interval interval) {
        Map<String, String> values = new TreeMap<>();
        for (CapturedArc arc : arcs) {
            Position start = interval.start();
            ScanResult result;
            do {
                result = operator.callNode(arc.nodeId(), arc.createRead(new Interval(start, interval.end()), 1))
                        .awaitValue()
                        .requireType(Response.PartitionResult.class)
                        .results()
                        .getFirst();
                assertThat(result.documents()).hasSizeBetween(result.hasMore() ? 1 : 0, 1);
                for (StoredDocument document : result.documents()) {
                    values.put(PositionCodec.decodePath(document.position()), new String(document.json(), UTF_8));
                    start = document.position().getSuccessor();
                }
            } while (result.hasMore());
        }
        return values;
    }
}
