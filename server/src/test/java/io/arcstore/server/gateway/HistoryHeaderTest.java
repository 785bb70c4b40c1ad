package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.routing.CallScope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryHeaderTest {
    private static final History.Recovery FORK = new History.Recovery(6, 77, 1, 1, false);
    private static final History.Recovery OVERRIDE = new History.Recovery(7, 88, 1, 1, true);

    private final List<SignedHistory> reports = new ArrayList<>();

    @Test
    void aResponseHasOnlyWhatTheRequestLacks() {
        String header = formatHeader(createHistory(9));

        assertThat(formatChanges(header, createHistory(9))).isEmpty();
        assertThat(formatChanges(header, createHistory(16))).isGreaterThan(header);
        assertThat(reports).isEmpty();
    }

    @Test
    void aLaterEpochIsReportedAndKept() {
        assertThat(createScope(formatHeader(createHistory(9)), createHistory(5)).getHistory())
                .isEqualTo(createHistory(9));
        assertThat(reports).containsExactly(createHistory(9));
    }

    @Test
    void aNodeOnAForkRefusesAndReports() {
        assertThatThrownBy(() -> createScope(formatHeader(createHistory(9)), createHistory(12, FORK)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("lacks epoch 9");
        assertThat(reports).containsExactly(createHistory(9));
    }

    @Test
    void anOverrideVoidsTheHistoryOfTheClient() {
        SignedHistory overriding = createHistory(8, FORK, OVERRIDE);

        assertThat(createScope(formatHeader(createHistory(9)), overriding).getHistory())
                .isEqualTo(overriding);
        assertThat(reports).isEmpty();
    }

    @Test
    void aNodeOfAnotherClusterRefuses() {
        SignedHistory other = new SignedHistory("other", new History(9, List.of()), "signature");

        assertThatThrownBy(() -> createScope(formatHeader(createHistory(9)), other))
                .hasMessageContaining("another cluster");
    }

    @Test
    void everyTruncationIsAnInvalidRequest() {
        String header = formatHeader(createHistory(9));
        for (int length = 1; length < header.length() - 2; length++) {
            String truncated = header.substring(0, length);
            assertThatThrownBy(() -> new HistoryHeader(truncated))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        }
    }

    private static SignedHistory createHistory(long epoch, History.Recovery... recoveries) {
        return new SignedHistory("cluster", new History(epoch, List.of(recoveries)), "signature");
    }

    private String formatHeader(SignedHistory history) {
        return formatChanges("", history);
    }

    private String formatChanges(String text, SignedHistory own) {
        HistoryHeader header = new HistoryHeader(text);
        return header.formatChanges(header.createScope(own, true, reports::add), null);
    }

    private CallScope createScope(String text, SignedHistory own) {
        return new HistoryHeader(text).createScope(own, true, reports::add);
    }
}
