package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.server.net.RequestBudget.Account;
import io.arcstore.server.net.RequestBudget.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
    private static final int LIMIT_BYTES = 32 << 20;
    private static final int FRAME_BYTES = 200;

    private final RequestBudget budget = new RequestBudget(LIMIT_BYTES);

    @Test
    void floodingConnectionsLeaveRoomForAnother() {
        for (int index = 0; index < 12; index++) {
            reserveUntilRefused(budget.createAccount());
        }

        assertThat(reserveUntilRefused(budget.createAccount())).hasSizeGreaterThan(100);
    }

    @Test
    void oneConnectionCanHoldTheBacklogOfAStallRepeatedly() {
        Account account = budget.createAccount();
        List<Reservation> reservations = reserveUntilRefused(account);
        reservations.forEach(Reservation::release);

        assertThat(reserveUntilRefused(account)).hasSameSizeAs(reservations).hasSizeGreaterThan(20_000);
    }

    @Test
    void allConnectionsTogetherStayWithinTheLimit() {
        int requestCount = 0;
        for (int index = 0; index < 1000; index++) {
            requestCount += reserveUntilRefused(budget.createAccount()).size();
        }

        assertThat(requestCount)
                .isLessThanOrEqualTo(LIMIT_BYTES / (FRAME_BYTES + RequestBudget.REQUEST_OVERHEAD_BYTES) + 1);
    }

    private static List<Reservation> reserveUntilRefused(Account account) {
        List<Reservation> reservations = new ArrayList<>();
        Reservation reservation;
        while ((reservation = account.tryReserve(FRAME_BYTES)) != null) {
            reservations.add(reservation);
        }
        return reservations;
    }
}
