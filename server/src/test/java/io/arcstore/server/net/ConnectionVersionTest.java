package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionVersionTest {
    @Test
    void deadlineNeedsNoFinalization() {
        Request write =
                new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, Position.MIN, List.of()).withDeadline(1);

        assertThatCode(() -> ConnectionVersion.requireEnabled(write, ClusterVersion.INITIAL))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"4, INVALID_REQUEST", "5, UNAVAILABLE", "6, UNAVAILABLE"})
    void newerRequestIsRetriableDuringAFinalization(int requiredVersion, ErrorCode expectedCode) {
        Request write = new Request.Write(
                1,
                1,
                new RequestId(1, 1),
                0,
                false,
                false,
                Position.MIN,
                List.of(),
                new CallTiming(1, 1),
                Request.Write.NO_DEADLINE);

        assertThatThrownBy(() -> ConnectionVersion.requireEnabled(write, new ClusterVersion(4, requiredVersion)))
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
