package io.arcstore.storage.space;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private static final long GIB = 1L << 30;

    @Test
    void debtOfCompactionsDelaysTheWriterAndRefusesNoWrite() {
        DiskBudget budget = createBudget(2 * GIB, 6 * GIB);

        assertThat(budget.lacksSpace(false)).isFalse();
        assertThat(budget.toDiskSpace(false).isCritical()).isFalse();
        assertThat(budget.isDebtUrgent()).isTrue();
    }

    @Test
    void debtDoesNotDelayTheWriterWhileTheReserveIsFree() {
        assertThat(createBudget(5 * GIB, 6 * GIB).isDebtUrgent()).isFalse();
    }

    @Test
    void diskIsFullIfTheDebtCannotRestoreTheReserve() {
        DiskBudget budget = createBudget(2 * GIB, GIB / 2);

        assertThat(budget.lacksSpace(false)).isTrue();
        assertThat(budget.isDebtUrgent()).as("deletes must not be delayed").isFalse();
    }

    @Test
    void diskIsFullWithLessThanHalfOfTheHeadroomWhateverTheDebt() {
        assertThat(createBudget(GIB / 4, 6 * GIB).lacksSpace(false)).isTrue();
    }

    /** The reserve is 3 GiB: 1 of headroom and 2 of temporary space. */
    private static DiskBudget createBudget(long freeBytes, long debtBytes) {
        return new DiskBudget(24 * GIB, freeBytes, 0, new StoreFootprint(9 * GIB, 2, 0, 2 * GIB, debtBytes, 0, true));
    }
}
