package io.arcstore.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.bench.check.Checker.PageExpectation;
import io.arcstore.bench.check.Checker.RegisterWrite;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Documents;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckerTest {
    private static final Root ROOT = Root.TOP_SELLER;
    private static final Dataset DATASET = new Dataset(7, 100, 12, false, false);
    private static final Documents DOCUMENTS = new Documents(DATASET);

    private final Checker checker = new Checker(DATASET, DOCUMENTS, Shard.ALL, 5, true);

    private static Document createDocument(long key, long revision) {
        return new Document(key, DOCUMENTS.createDocument(ROOT, key, revision));
    }

    /** Returns a page with {@code newOrderIds}, filled up with the preloaded orders. */
    private List<Document> createPage(int profileSequence, long... newOrderIds) {
        var page = new ArrayList<>(List.of(
                createDocument(Keys.PROFILE, checker.getRevision(profileSequence)), createDocument(Keys.BILLING, 0)));
        LongStream.concat(LongStream.of(newOrderIds), LongStream.iterate(12, id -> id - 1))
                .limit(10)
                .forEach(id -> page.add(createDocument(id, id)));
        return page;
    }

    private boolean isAccepted(PageExpectation expected, List<Document> page) {
        try {
            checker.verifyPage(expected, page);
            return true;
        } catch (WrongAnswerException wrongAnswer) {
            return false;
        }
    }

    private int[] getAcceptedProfileSequences(PageExpectation expected) {
        return IntStream.range(-1, 8)
                .filter(sequence -> isAccepted(expected, createPage(sequence)))
                .toArray();
    }

    private void patchProfile(Outcome outcome) {
        checker.completeRegisterWrite(ROOT, Keys.PROFILE, checker.beginRegisterWrite(ROOT, Keys.PROFILE), outcome);
    }

    @Test
    void orderIsRequiredOnlyIfAcknowledgedBeforeTheReadBegan() {
        int sequence = checker.beginOrder(ROOT);
        PageExpectation concurrent = checker.beginPageRead(ROOT);
        checker.completeOrder(ROOT, sequence, Outcome.ACKNOWLEDGED);
        PageExpectation later = checker.beginPageRead(ROOT);

        assertThat(isAccepted(concurrent, createPage(0))).isTrue();
        assertThat(isAccepted(concurrent, createPage(0, checker.getRevision(sequence))))
                .isTrue();
        assertThat(isAccepted(later, createPage(0, checker.getRevision(sequence))))
                .isTrue();
        assertThat(isAccepted(later, createPage(0))).isFalse();
    }

    @Test
    void orderThatWasNeverSentIsRejected() {
        assertThatThrownBy(() -> checker.verifyPage(checker.beginPageRead(ROOT), createPage(0, checker.getRevision(1))))
                .hasMessage("sellers/0/orders/5000000001 was never sent, or was refused");
    }

    @Test
    void pageWithAnyDocumentMissingRepeatedOrCorruptedIsRejected() {
        PageExpectation expected = checker.beginPageRead(ROOT);
        assertThat(isAccepted(expected, createPage(0))).isTrue();
        for (int index = 0; index < Keys.PAGE_DOCUMENT_COUNT; index++) {
            List<Document> missing = createPage(0);
            missing.remove(index);
            List<Document> skipped = new ArrayList<>(missing);
            skipped.add(createDocument(2, 2));
            List<Document> repeated = createPage(0);
            repeated.add(index, repeated.get(index));
            List<Document> corrupted = createPage(0);
            byte[] json = corrupted.get(index).json();
            json[json.length / 2] ^= 1;

            assertThat(List.of(missing, skipped, repeated, corrupted)).noneMatch(page -> isAccepted(expected, page));
        }
    }

    @Test
    void profileMustBeTheLastAcknowledgedOneOrOneWithoutAKnownOutcome() {
        assertThat(getAcceptedProfileSequences(checker.beginPageRead(ROOT))).containsExactly(0);
        patchProfile(Outcome.ACKNOWLEDGED);
        patchProfile(Outcome.UNKNOWN);
        patchProfile(Outcome.ACKNOWLEDGED);
        patchProfile(Outcome.NOT_APPLIED);
        checker.beginRegisterWrite(ROOT, Keys.PROFILE);

        assertThat(getAcceptedProfileSequences(checker.beginPageRead(ROOT))).containsExactly(2, 3, 5);
    }

    @Test
    void overlappingPatchesMayBeAppliedInEitherOrder() {
        RegisterWrite first = checker.beginRegisterWrite(ROOT, Keys.PROFILE);
        patchProfile(Outcome.ACKNOWLEDGED);
        checker.completeRegisterWrite(ROOT, Keys.PROFILE, first, Outcome.ACKNOWLEDGED);

        assertThat(getAcceptedProfileSequences(checker.beginPageRead(ROOT))).containsExactly(1, 2);
    }
}
