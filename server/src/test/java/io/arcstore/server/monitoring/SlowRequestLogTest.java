package io.arcstore.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.RequestClass;
import io.arcstore.server.monitoring.SlowRequestLog.SlowRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowRequestLogTest {
    private static final long MILLI = 1_000_000;
    private static final Position ROOT = PositionCodec.encode(Coordinate.parse("users/\"1\""), RootDepths.DEFAULT);

    private final List<String> lines = new ArrayList<>();
    private NodeDelays delays = NodeDelays.NONE;
    private final SlowRequestLog log = new SlowRequestLog(Runnable::run, () -> delays, 0, lines::add);

    @Test
    void floodGivesOneLineInFiveSeconds() {
        for (long millis = 0; millis <= 5000; millis++) {
            log.offerRequest(createRequest(false, ROOT, RequestMonitor.NOT_QUEUED), millis * MILLI);
        }

        assertThat(lines).hasSize(2).last().isEqualTo("""
                Slow request: {"operation":"read","root":"users/\\"1\\"","duration_ms":200,"cause":"read of the store",\
                "error":null,"omitted_count":4999}""");
    }

    @Test
    void rootThatIsNoCoordinateIsOmitted() {
        log.offerRequest(createRequest(false, Position.MAX, 0), 0);

        assertThat(lines).singleElement().asString().contains("\"root\":null");
    }

    @ParameterizedTest
    @CsvSource({
        "150, 0, 0, 0, queue of the node",
        "0, 120, 120, 120, pauses of this process",
        "0, 0, 120, 0, sync of the log",
        "0, 0, 5, 120, round trip to n2",
        "0, 5, 5, 5, lock or commit"
    })
    void causeIsTheDelayThatExplainsTheDuration(
            long queueMillis, long lagMillis, long syncMillis, long roundTripMillis, String expectedCause) {
        delays = new NodeDelays(
                false,
                1000 * lagMillis,
                1000 * syncMillis,
                List.of(new NodeDelays.RoundTrip("n2", 1000 * roundTripMillis)));

        log.offerRequest(createRequest(true, ROOT, queueMillis * MILLI), 0);

        assertThat(lines).singleElement().asString().contains("\"cause\":\"" + expectedCause + "\"");
    }

    private static SlowRequest createRequest(boolean isWrite, Position root, long queueNanos) {
        return new SlowRequest(isWrite, false, root, RequestClass.SMALL, null, 200 * MILLI, queueNanos);
    }
}
