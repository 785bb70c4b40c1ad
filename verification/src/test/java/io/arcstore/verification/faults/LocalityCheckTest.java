package io.arcstore.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalityCheckTest {
    @ParameterizedTest
    @CsvSource({"n1 n2,true", "n1 n2 n3,true", "n1 n3,false", "n1 n2 n4,false", "n1 n2 n3 n4,false"})
    void uncontactedNodeIsValidOnlyWithAllOwnersOfItsArc(String reportedIds, boolean isValid) {
        Arc arc = Arc.createInitial(1, new Extent(Interval.ALL, null), List.of("n1", "n2", "n3"));

        assertThat(LocalityCheck.isNodeListValid(List.of(reportedIds.split(" ")), Set.of("n1", "n2"), List.of(arc)))
                .isEqualTo(isValid);
    }
}
