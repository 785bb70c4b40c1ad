package io.arcstore.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordedFailureTest {
    @Test
    void unknownOutcomeNamesBothOfItsCauses() {
        DeduplicationTable table = new DeduplicationTable(1024, 0, 0, new KeyClock(List.of(), () -> 0));
        RequestId id = new RequestId(7, 1);

        table.add(id, 1, 1000, new Outcome.Refused(ErrorCode.OUTCOME_UNKNOWN, "", true));

        assertThat(table.find(id))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.message())
                                .contains("either the arc lost log entries", "--accept-loss"));
    }
}
