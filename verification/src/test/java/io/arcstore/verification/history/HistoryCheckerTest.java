package io.arcstore.verification.history;

import static io.arcstore.verification.history.Mutation.check;
import static io.arcstore.verification.history.Mutation.delete;
import static io.arcstore.verification.history.Mutation.deleteRecursive;
import static io.arcstore.verification.history.Mutation.patch;
import static io.arcstore.verification.history.Mutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.HistoryRecorder.PendingRead;
import io.arcstore.verification.history.HistoryRecorder.PendingWrite;
import io.arcstore.verification.history.search.CheckResult;
import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each violation is the last call of its history, and the history before that call must be accepted. */
class HistoryCheckerTest {
    private static final String PROFILE = "users/1/profile";
    private static final String BILLING = "users/1/billing";
    private static final String ORDERS = "users/1/orders";

    private final HistoryRecorder recorder = new HistoryRecorder();

    private PendingWrite invokeWrite(Mutation... mutations) {
        return recorder.invokeWrite("writer", mutations);
    }

    private PendingRead invokeGet(String coordinate) {
        return recorder.invokeGet("reader", coordinate);
    }

    private void assertAccepted() {
        CheckResult result = HistoryChecker.checkHistory(recorder.getOperations());
        assertThat(result.verdict()).as(result.explanation()).isEqualTo(Verdict.LINEARIZABLE);
    }

    private void assertRejectedAfter(Runnable lastCall, String... explanationParts) {
        assertAccepted();
        lastCall.run();
        CheckResult result = HistoryChecker.checkHistory(recorder.getOperations());
        assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
        assertThat(result.explanation()).startsWith("users/1: ").contains(explanationParts);
    }

    private void putOrders(String... children) {
        List<Mutation> mutations = new ArrayList<>();
        for (String child : children) {
            mutations.add(put(ORDERS + "/" + child, "x"));
        }
        recorder.invokeWrite("writer", mutations).recordApplied(1);
    }

    private void readOrders(SubringQuery query, String... children) {
        List<ObservedDocument> documents = new ArrayList<>();
        for (String child : children) {
            documents.add(new ObservedDocument(child.isEmpty() ? ORDERS : ORDERS + "/" + child, 1, "x"));
        }
        recorder.invokeRead("reader", List.of(query)).recordResults(List.of(documents));
    }

    @Test
    void staleReadIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        PendingRead concurrent = invokeGet(PROFILE);
        invokeWrite(put(PROFILE, "b")).recordApplied(2);
        concurrent.recordDocument(1, "a");
        assertRejectedAfter(() -> invokeGet(PROFILE).recordDocument(1, "a"), "@1 = a", "= b] -> version 2");
    }

    @Test
    void lostWriteIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        assertRejectedAfter(() -> invokeGet(PROFILE).recordAbsent(), "users/1/profile is \"a\" at version 1");
    }

    @Test
    void observedUnknownWriteMustNotBeLost() {
        invokeWrite(put(PROFILE, "a")).recordUnknown();
        invokeGet(PROFILE).recordAbsent();
        invokeGet(PROFILE).recordDocument(9, "a");
        assertRejectedAfter(() -> invokeGet(PROFILE).recordAbsent(), "observed as version 9");
    }

    @Test
    void wrongValueAtTheRightVersionIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        assertRejectedAfter(() -> invokeGet(PROFILE).recordDocument(1, "{corrupt"), "{corrupt");
    }

    @Test
    void revivedDeleteIsRejected() {
        invokeWrite(delete(PROFILE)).recordApplied(0);
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        invokeWrite(delete(PROFILE)).recordApplied(2);
        assertRejectedAfter(() -> invokeGet(PROFILE).recordDocument(1, "a"), "DELETE", "@1 = a");
    }

    @Test
    void recursiveDeleteRemovesExactlyItsSubtree() {
        invokeWrite(put(ORDERS + "/1/note", "a"), put(ORDERS + "-old", "b")).recordApplied(1);
        invokeWrite(deleteRecursive(ORDERS)).recordApplied(2);
        invokeGet(ORDERS + "-old").recordDocument(1, "b");
        assertRejectedAfter(() -> invokeGet(ORDERS + "/1/note").recordDocument(1, "a"), "DELETE_RECURSIVE");
    }

    @Test
    void partialBatchIsRejected() {
        invokeWrite(put(PROFILE, "a"), put(BILLING, "b")).recordUnknown();
        invokeGet(PROFILE).recordDocument(5, "a");
        assertRejectedAfter(() -> invokeGet(BILLING).recordAbsent(), "users/1/billing is \"b\" at version 5");
    }

    @Test
    void batchWithTwoVersionsIsRejected() {
        invokeWrite(put(PROFILE, "a"), put(BILLING, "b")).recordUnknown();
        invokeGet(PROFILE).recordDocument(5, "a");
        assertRejectedAfter(() -> invokeGet(BILLING).recordDocument(6, "b"), "no acknowledged write has");
    }

    @Test
    void retryThatIsAppliedTwiceIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordUnknown();
        invokeGet(PROFILE).recordDocument(1, "a");
        invokeWrite(put(PROFILE, "b")).recordApplied(2);
        assertRejectedAfter(() -> invokeGet(PROFILE).recordDocument(3, "a"), "version 3 of users/1/profile");
    }

    @Test
    void unknownDeleteThatIsAppliedTwiceIsRejected() {
        invokeWrite(delete(PROFILE)).recordUnknown();
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        invokeGet(PROFILE).recordAbsent();
        invokeWrite(put(PROFILE, "b")).recordApplied(3);
        assertRejectedAfter(() -> invokeGet(PROFILE).recordAbsent(), "at version 3");
    }

    @Test
    void appliedRefusalIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordRefused();
        assertRejectedAfter(() -> invokeGet(PROFILE).recordDocument(1, "a"), "no acknowledged write has version 1");
    }

    @Test
    void repeatedVersionAfterADeleteIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordApplied(4);
        invokeWrite(delete(PROFILE)).recordApplied(5);
        assertRejectedAfter(() -> invokeWrite(put(PROFILE, "b")).recordApplied(4), "two writes have version 4");
    }

    @Test
    void decreasingVersionIsRejected() {
        invokeWrite(put(PROFILE, "a")).recordApplied(4);
        invokeWrite(put(BILLING, "a")).recordApplied(3);
        assertRejectedAfter(() -> invokeWrite(put(PROFILE, "b")).recordApplied(3), "higher version");
    }

    @Test
    void pageWithALaterWriteButNotAnEarlierOneIsRejected() {
        PendingRead page = recorder.invokeRead(
                "reader", List.of(SubringQuery.ofDocument(PROFILE), SubringQuery.ofDescendants(ORDERS, 1, 10, true)));
        invokeWrite(put(ORDERS + "/1", "earlier")).recordApplied(1);
        invokeWrite(put(PROFILE, "later")).recordApplied(2);
        assertRejectedAfter(
                () -> page.recordResults(List.of(List.of(new ObservedDocument(PROFILE, 2, "later")), List.of())),
                "users/1/orders/1 is \"earlier\"");
    }

    @Test
    void pagesFollowSegmentOrderDepthLimitAndBounds() {
        String twentyOneDigits = "100000000000000000000";
        putOrders("10", "9", "09", "9/a", "-", twentyOneDigits, "\uFF5E", "\uD83D\uDE00");
        invokeWrite(put(ORDERS, "x")).recordApplied(1);
        SubringQuery ascending = SubringQuery.ofDescendants(ORDERS, 1, 100, false);
        readOrders(ascending, "", "9", "09", "10", "-", twentyOneDigits, "\uFF5E", "\uD83D\uDE00");
        readOrders(ascending.withBounds("9", "-"), "", "09", "10");
        readOrders(SubringQuery.ofDescendants(ORDERS, 2, 3, true).withBounds(null, "10"), "", "09", "9/a", "9");
        assertRejectedAfter(() -> readOrders(ascending, "", "10", "9"), "outside the order");
    }

    @Test
    void pageThatSkipsADocumentIsRejected() {
        putOrders("1", "2", "3");
        SubringQuery lastTwo = SubringQuery.ofDescendants(ORDERS, 1, 2, true);
        readOrders(lastTwo, "3", "2");
        assertRejectedAfter(() -> readOrders(lastTwo, "3", "1"), "users/1/orders/2 is");
    }

    @Test
    void twoWritesOnOneVersionCannotBothSucceed() {
        invokeWrite(put(PROFILE, "a")).recordApplied(1);
        PendingWrite second = invokeWrite(put(PROFILE, "c").withIfVersion(1));
        invokeWrite(put(PROFILE, "b").withIfVersion(1)).recordApplied(2);
        assertRejectedAfter(() -> second.recordApplied(3), "if_version 1");
    }

    @Test
    void conditionFailureNeedsACause() {
        invokeWrite(put(BILLING, "a")).recordUnknown();
        invokeWrite(check(BILLING).withIfAbsent(), put(PROFILE, "b")).recordConditionFailed();
        assertRejectedAfter(
                () -> invokeWrite(put(PROFILE, "b").withIfAbsent()).recordConditionFailed(), "no entry of the batch");
    }

    @Test
    void patchMergesIntoAnUnobservedWriteAndNeedsADocument() {
        invokeWrite(patch(PROFILE, "{\"a\":1}")).recordNotFound();
        invokeWrite(put(PROFILE, "{\"a\":0,\"b\":0}")).recordUnknown();
        invokeWrite(patch(PROFILE, "{\"a\":null,\"c\":2}")).recordApplied(8);
        invokeGet(PROFILE).recordDocument(8, "{\"c\": 2, \"b\": 0}");
        assertRejectedAfter(() -> invokeWrite(patch(PROFILE, "{}")).recordNotFound(), "NOT_FOUND");
    }

    @Test
    void batchAcrossRootsMustBeRefused() {
        invokeWrite(put(PROFILE, "a"), put("users/2", "b")).recordRefused();
        assertRejectedAfter(
                () -> invokeWrite(put(PROFILE, "a"), put("users/2", "b")).recordApplied(1), "spans roots");
    }
}
