package io.arcstore.node.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.change.ExpiryRows;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.WriteResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementEvaluatorTest {
    private static final Position ROOT = encodeCoordinate("users/1");
    private static final Position FIRST = encodeCoordinate("users/1/a");
    private static final Position SECOND = encodeCoordinate("users/1/b");
    private static final long VERSION = 41;
    private static final long NOW_MILLIS = 1001;
    private static final int MAX_GROWTH_BYTES = 100;

    private final Map<Position, Document> documents = new HashMap<>();
    private final List<ChangeSetListener> listeners = new ArrayList<>();
    private Extent extent = new Extent(Interval.ALL, null);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"n\":0.1} | 0.2 | {\"n\":0.3}",
                "{\"n\":19.90} | 1 | {\"n\":20.90}",
                "{\"n\":9223372036854775807} | 1 | {\"n\":9223372036854775808}",
                "{\"n\":-2147483648} | -1 | {\"n\":-2147483649}",
                "{\"n\":1e3} | 1E+2 | {\"n\":1100}",
                "{ \"other\": 1.0 } | -5 | { \"other\": 1.0 ,\"n\":-5}"
            })
    void incrementIsExact(String before, String amount, String expected) {
        storeDocument(FIRST, before);

        Evaluation.Success success = (Evaluation.Success) evaluateStatements(createIncrement(amount, null, null));

        assertThat(((Change.Put) success.changes().getFirst()).json())
                .asString(UTF_8)
                .isEqualTo(expected);
    }

    @Test
    void boundsAreInclusiveAndSeeEarlierStatements() {
        storeDocument(FIRST, "{\"n\":2}");
        Statement purchase = createIncrement("-1", "0", "1");

        assertThat(((Evaluation.Success) evaluateStatements(purchase, purchase)).results())
                .containsExactly(new OperationResult.CounterValue(0, "1"), new OperationResult.CounterValue(1, "0"));
        assertThat(evaluateStatements(purchase, purchase, purchase))
                .isEqualTo(new Evaluation.Failure(
                        2, ErrorCode.CONDITION_FAILED, "'users/1/a' would have -1 at '/n', below min 0"));
        assertThat(evaluateStatements(createIncrement("0.01", null, "2")))
                .isEqualTo(new Evaluation.Failure(
                        0, ErrorCode.CONDITION_FAILED, "'users/1/a' would have 2.01 at '/n', above max 2"));
    }

    @Test
    void incrementOfSomethingElseThanACounterFails() {
        for (String json : List.of(
                "{\"n\":\"1\"}", "{\"n\":null}", "[1]", "{\"n\":1e999999999999}", "{\"n\":" + "9".repeat(100) + "}")) {
            storeDocument(FIRST, json);

            assertThat(((Evaluation.Failure) evaluateStatements(createIncrement("1", null, null))).code())
                    .as(json)
                    .isEqualTo(ErrorCode.CONDITION_FAILED);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1e101,,,by must be",
        "1e-101,,,by must be",
        "one,,,by must be",
        "1,NaN,,min must be",
        "1,2,1,min 2 exceeds max 1"
    })
    void invalidArgumentIsRefusedByName(
            String amount, @Nullable String min, @Nullable String max, String expectedMessage) {
        assertThatThrownBy(() -> Increments.validateIncrement(new Operation.Increment("/n", amount, min, max, false)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void changesAreTheNetEffectWithSubtreeDeletesFirst() {
        Evaluation.Success success = (Evaluation.Success) evaluateStatements(
                createPut(FIRST, "1"),
                createPut(SECOND, "2"),
                createStatement(ROOT, new Operation.Delete(true)),
                createPut(SECOND, "3"),
                createPut(SECOND, "4"),
                createStatement(FIRST, new Operation.Get()),
                createStatement(SECOND, new Operation.Get()));

        assertThat(success.changes()).hasSize(2).first().isEqualTo(new Change.DeleteSubtree(ROOT));
        assertThat(((Change.Put) success.changes().getLast()).json())
                .asString(UTF_8)
                .isEqualTo("4");
        WriteResult result = WriteResult.assignVersion(50, success.results());
        assertThat(result.findDocument(5)).isEmpty();
        assertThat(result.findDocument(6).orElseThrow().version()).isEqualTo(50);
    }

    @Test
    void documentOfTheSameBatchMatchesNoVersion() {
        storeDocument(FIRST, "1");
        for (long version : List.of(VERSION, OperationResult.FoundDocument.OWN_VERSION)) {
            assertThat(evaluateStatements(
                            createPut(FIRST, "2"),
                            createStatement(FIRST, new Operation.Check(), new Condition.HasVersion(version))))
                    .isInstanceOf(Evaluation.Failure.class);
        }
    }

    @Test
    void patchesAreLoggedOnceTheirResultsTogetherExceedTheLimit() {
        String json = "{\"text\":\"" + "x".repeat(MAX_GROWTH_BYTES / 2) + "\"}";
        storeDocument(FIRST, json);
        storeDocument(SECOND, json);
        Operation patch = new Operation.Patch("{\"a\":1}".getBytes(UTF_8));

        Evaluation.Success success =
                (Evaluation.Success) evaluateStatements(createStatement(FIRST, patch), createStatement(SECOND, patch));

        assertThat(success.changes()).hasExactlyElementsOfTypes(Change.Put.class, Change.Patch.class);
        assertThat(((Change.Patch) success.changes().getLast()).baseVersion()).isEqualTo(VERSION);
        assertThat(success.resolvedChanges()).hasOnlyElementsOfType(Change.Put.class);
    }

    @Test
    void partSkipsTheStatementsOfOtherArcsAndKeepsTheirIndexes() {
        extent = new Extent(new Interval(SECOND, Position.MAX), null);
        Statement deleteRoot = createStatement(ROOT, new Operation.Delete(true), new Condition.Exists());

        assertThat(((Evaluation.Success) evaluateStatements(createIncrement("1", null, null), deleteRoot)).changes())
                .containsExactly(new Change.DeleteSubtree(ROOT));
        assertThat(evaluateStatements(
                        deleteRoot, createStatement(SECOND, new Operation.Check(), new Condition.Exists())))
                .isEqualTo(new Evaluation.Failure(
                        1, ErrorCode.CONDITION_FAILED, "'users/1/b' holds no document; expected a document"));
    }

    @Test
    void listenerGetsTheDocumentBeforeTheRequestAndAddsRows() {
        storeDocument(FIRST, "1");
        listeners.add(new ChangeSetListener() {
            @Override
            public boolean needsPreviousDocument(Position position) {
                return position.equals(FIRST);
            }

            @Override
            public void onEvaluated(
                    Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
                if (previousJson != null) {
                    rowChanges.accept(
                            new Change.DeleteRow(RowKey.of(KeyFamily.LOCAL_INDEX, change.position(), previousJson)));
                }
            }
        });

        Evaluation.Success success = (Evaluation.Success)
                evaluateStatements(createPut(FIRST, "2"), createPut(FIRST, "3"), createPut(SECOND, "4"));

        assertThat(success.changes())
                .hasSize(3)
                .last()
                .isEqualTo(new Change.DeleteRow(RowKey.of(KeyFamily.LOCAL_INDEX, FIRST, new byte[] {'1'})));
    }

    @Test
    void getsBeyondTheSizeOfABatchFail() {
        documents.put(FIRST, new Document(VERSION, new byte[Limits.MAX_DOCUMENT_BYTES], 0));

        Evaluation evaluation = evaluateStatements(Collections.nCopies(6, createStatement(FIRST, new Operation.Get()))
                .toArray(Statement[]::new));

        assertThat(((Evaluation.Failure) evaluation).code()).isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void putClearsTheExpiryTimeWhichPatchAndIncrementKeep() {
        storeExpiringDocument(FIRST, 50);
        storeExpiringDocument(SECOND, 50);

        Evaluation.Success success = (Evaluation.Success) evaluateStatements(
                createIncrement("1", null, null),
                createStatement(FIRST, new Operation.Patch("{}".getBytes(UTF_8))),
                createStatement(SECOND, new Operation.Get()),
                createPut(SECOND, "{}"));

        assertThat(success.changes()).hasSize(3).last().isEqualTo(deleteExpiryRow(SECOND, 50));
        assertThat(success.changes().subList(0, 2))
                .map(put -> ((Change.Put) put).expiresAt())
                .containsExactly(50L, ExpiryTimes.NEVER);
        assertThat(((OperationResult.FoundDocument) success.results().getLast()).expiresAt())
                .isEqualTo(50);
    }

    @Test
    void renewalRoundsUpAndDeletesTheOldRow() {
        storeExpiringDocument(FIRST, 50);

        Evaluation.Success success = (Evaluation.Success) evaluateStatements(
                createStatement(FIRST, new Operation.Put("1".getBytes(UTF_8), new Expiry.After(60))));

        assertThat(((Change.Put) success.changes().getFirst()).expiresAt()).isEqualTo(62);
        assertThat(success.changes()).hasSize(2).last().isEqualTo(deleteExpiryRow(FIRST, 50));
    }

    @Test
    void expiryDeletesOnlyADueDocumentAndOnlyStaleRows() {
        storeExpiringDocument(FIRST, 50);

        assertThat(listExpiryChanges(50, 50))
                .containsExactly(new Change.Delete(FIRST, true), deleteExpiryRow(FIRST, 50));
        assertThat(listExpiryChanges(50, 49)).isEmpty();
        assertThat(listExpiryChanges(40, 49)).containsExactly(deleteExpiryRow(FIRST, 40));
        assertThat(listExpiryChanges(ExpiryTimes.NEVER, 49))
                .containsExactly(new Change.PutRow(ExpiryRows.createRow(FIRST, 50)));
        storeDocument(FIRST, "{}");
        assertThat(listExpiryChanges(50, 50)).containsExactly(deleteExpiryRow(FIRST, 50));
    }

    private List<Change> listExpiryChanges(long rowSecond, long nowSecond) {
        return ((Evaluation.Success)
                        evaluateStatements(createStatement(FIRST, new Operation.Expire(rowSecond, nowSecond))))
                .changes();
    }

    private void storeExpiringDocument(Position position, long expiresAt) {
        documents.put(position, new Document(VERSION, "{}".getBytes(UTF_8), expiresAt));
    }

    private static Change deleteExpiryRow(Position position, long second) {
        return new Change.DeleteRow(ExpiryRows.createRow(position, second).key());
    }

    /** It also checks that the evaluation reads only what a load would supply. */
    private Evaluation evaluateStatements(Statement... statements) {
        List<Position> readPositions = StatementEvaluator.listReadPositions(List.of(statements), extent, listeners);
        Function<Position, Document> reader = position -> {
            assertThat(readPositions).contains(position);
            return documents.getOrDefault(position, Document.ABSENT);
        };
        return new StatementEvaluator(extent, reader, listeners, Long.MAX_VALUE, MAX_GROWTH_BYTES)
                .evaluateStatements(List.of(statements), NOW_MILLIS);
    }

    private void storeDocument(Position position, String json) {
        documents.put(position, new Document(VERSION, json.getBytes(UTF_8), 0));
    }

    private static Statement createIncrement(String amount, @Nullable String min, @Nullable String max) {
        return createStatement(FIRST, new Operation.Increment("/n", amount, min, max, false));
    }

    private static Statement createPut(Position position, String json) {
        return createStatement(position, new Operation.Put(json.getBytes(UTF_8)));
    }

    private static Statement createStatement(Position position, Operation operation, Condition... conditions) {
        return new Statement(position, operation, List.of(conditions));
    }

    private static Position encodeCoordinate(String coordinate) {
        return PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT);
    }
}
