package io.arcstore.verification.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Limits;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.limits.MaximumCalls.WriteKind;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MaximumCallsTest {
    private final MaximumCalls calls = new MaximumCalls("users/1");

    @ParameterizedTest
    @EnumSource(names = {"TEXT", "TREE"})
    void paddedDocumentHasTheMaximumSize(Padding padding) {
        assertThat(Padding.expandValue(padding.createValue(7)).length).isEqualTo(Limits.MAX_DOCUMENT_BYTES);
    }

    @ParameterizedTest
    @EnumSource
    void onlyIntactPaddingIsAbbreviated(Padding padding) {
        String value = padding.createValue(7);
        byte[] json = Padding.expandValue(value);
        assertThat(Padding.abbreviateDocument(json)).isEqualTo(value);

        json[json.length / 2] ^= 1;
        assertThat(Padding.abbreviateDocument(json).length()).isEqualTo(json.length);
    }

    @Test
    void batchOfItemsReachesEveryLimit() {
        List<Mutation> batch = calls.drawWrite(WriteKind.PUT_ITEMS, new SplittableRandom(1));

        assertThat(batch).hasSize(Limits.MAX_BATCH_OPERATIONS).allSatisfy(mutation -> {
            assertThat(mutation.coordinate()).hasSize(Limits.MAX_COORDINATE_BYTES);
            assertThat(Coordinate.parse(mutation.coordinate()).segments()).hasSize(Limits.MAX_COORDINATE_SEGMENTS);
        });
        assertThat(batch.stream()
                        .mapToInt(mutation -> Padding.expandValue(mutation.value()).length)
                        .sum())
                .isBetween(Limits.MAX_BATCH_BYTES - Limits.MAX_BATCH_OPERATIONS, Limits.MAX_BATCH_BYTES);
    }
}
