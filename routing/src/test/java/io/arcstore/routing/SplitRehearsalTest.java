package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SplitRehearsalTest {
    /** A rehearsal that stops early would fail silently, and leave the code cold. */
    @Test
    void eachOfTwentyPagesHasItsFourDocuments() {
        assertThat(SplitRehearsal.runPages()).isEqualTo(20 * 4);
    }
}
