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

    @Test
    void backlogDelaysTheWriterWhileItsCompactionFits() {
        DiskBudget budget = createBudgetWithBacklog(7 * GIB - GIB / 8);

        assertThat(budget.lacksSpace(false)).isFalse();
        assertThat(budget.isDebtUrgent()).isTrue();
    }

    @Test
    void diskIsFullBeforeTheCompactionOfItsBacklogCannotFit() {
        assertThat(createBudgetWithBacklog(6 * GIB + GIB / 2).lacksSpace(false)).isTrue();
        assertThat(createBudgetWithBacklog(6 * GIB).toDiskSpace(false).isCritical())
                .isTrue();
    }

    /** The compaction needs 6 GiB, of which 4 are for the backlog. The headroom is 1 GiB. */
    private static DiskBudget createBudgetWithBacklog(long freeBytes) {
        return new DiskBudget(24 * GIB, freeBytes, 0, new StoreFootprint(9 * GIB, 2, 0, 6 * GIB, 0, 4 * GIB, 0, true));
    }

    /** The reserve is 3 GiB: 1 of headroom and 2 of temporary space. */
    private static DiskBudget createBudget(long freeBytes, long debtBytes) {
        return new DiskBudget(
                24 * GIB, freeBytes, 0, new StoreFootprint(9 * GIB, 2, 0, 2 * GIB, debtBytes, 0, 0, true));
    }
}
