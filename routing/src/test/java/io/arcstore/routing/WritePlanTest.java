package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.RootDepths;
import io.arcstore.model.json.FieldPredicate;
import java.util.List;
import org.junit.jupiter.api.Test;

class WritePlanTest {
    private static final String COUNTER = "users/1/visits";
    private static final String UNPAIRED_SURROGATE_FIELD = "/\ud800";

    @Test
    void incrementOfAFieldWithAnUnpairedSurrogateIsRefused() {
        assertFieldIsRefused(Operation.increment(COUNTER, UNPAIRED_SURROGATE_FIELD, 1));
    }

    @Test
    void conditionOnAFieldWithAnUnpairedSurrogateIsRefused() {
        assertFieldIsRefused(Operation.delete(COUNTER)
                .ifField(FieldPredicate.of(UNPAIRED_SURROGATE_FIELD, FieldPredicate.Operator.NE, 1)));
    }

    @Test
    void fieldWithASurrogatePairIsAccepted() {
        assertThat(compileAfterGet(Operation.increment(COUNTER, "/\ud83d\ude00", 1))
                        .statements())
                .hasSize(2);
    }

    private static void assertFieldIsRefused(Operation operation) {
        assertThatExceptionOfType(ArcstoreException.class)
                .isThrownBy(() -> compileAfterGet(operation))
                .withMessageContaining("is not a JSON Pointer")
                .satisfies(refusal -> {
                    assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
                    assertThat(refusal.getOperationIndex()).hasValue(1);
                });
    }

    private static WritePlan compileAfterGet(Operation operation) {
        return WritePlan.compile(
                List.of(Operation.get(COUNTER), operation), /* isTransaction= */ true, RootDepths.DEFAULT);
    }
}
