package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.routing.CallScope;
import io.arcstore.server.http.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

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

    @Test
    void entriesBeyondTheHeaderContinueInTheResult() {
        String entries = IntStream.range(0, 1000)
                .mapToObj(arcId -> "0000-ffff.0." + arcId + "=value")
                .collect(Collectors.joining(","));
        Reply result = Reply.ofJson(writer -> writer.addLong("version", 7));

        Reply reply = HistoryHeader.addEntries(result, entries, /* isResultObject= */ true);

        String header = reply.headers().get(HistoryHeader.NAME);
        ByteBuf content = reply.body().get();
        JsonNode body = JsonMapper.shared().readTree(ByteBufUtil.getBytes(content));
        assertThat(content.release()).isTrue();
        assertThat(header).hasSizeLessThanOrEqualTo(HistoryHeader.MAX_RESPONSE_LENGTH);
        assertThat(header + "," + body.get("history").asString()).isEqualTo(entries);
        assertThat(body.get("version").asLong()).isEqualTo(7);
        assertThat(HistoryHeader.addEntries(result, entries, /* isResultObject= */ false))
                .isEqualTo(result.withHeader(HistoryHeader.NAME, header));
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
