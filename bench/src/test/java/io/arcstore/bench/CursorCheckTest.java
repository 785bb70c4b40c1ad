package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CursorCheckTest {
    private static final long[] ACKNOWLEDGED_IDS = {5, 3, 1};

    @Test
    void ordersAddedDuringThePassAreAccepted() {
        assertThatCode(() -> verifyPass(6, 5, 4, 3, 1)).doesNotThrowAnyException();
    }

    @Test
    void missingOrderIsAWrongAnswer() {
        assertThatThrownBy(() -> verifyPass(5, 4, 1)).hasMessageContaining("orders/3 is missing");
    }

    @Test
    void repeatedOrderIsAWrongAnswer() {
        assertThatThrownBy(() -> verifyPass(5, 3, 3, 1)).hasMessageContaining("orders/3 is out of order or repeated");
    }

    private static void verifyPass(long... actualIds) {
        CursorCheck.verifyPass(ACKNOWLEDGED_IDS, actualIds);
    }
}
