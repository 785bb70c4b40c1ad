package io.arcstore.node.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteValidatorTest {
    @ParameterizedTest
    @EnumSource(names = {"PUT", "PATCH"})
    void unpairedSurrogateInANameNeedsTheFinalization(Mutation.Kind kind) {
        String json = "{\"a\":[{\"\\ud83d\":1}]}";

        assertThat(findRefusal(kind, json, new ClusterVersion(5, 5)))
                .get()
                .returns(ErrorCode.INVALID_REQUEST, Outcome.Refused::code);
        assertThat(findRefusal(kind, json, new ClusterVersion(5, 6)))
                .get()
                .returns(ErrorCode.UNAVAILABLE, Outcome.Refused::code)
                .returns(false, Outcome.Refused::isFinal);
        assertThat(findRefusal(kind, json, new ClusterVersion(6, 6))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"\\ud83d\\ude00\":1}", "{\"a\":\"\\ud83d\"}", "{\"\\\\ud83d\":1}", "\"\\ud83d\"", "1"})
    void documentThatOlderReleasesAcceptNeedsNoFinalization(String json) {
        assertThat(findRefusal(Mutation.Kind.PUT, json, ClusterVersion.INITIAL)).isEmpty();
    }

    private static Optional<Outcome.Refused> findRefusal(Mutation.Kind kind, String json, ClusterVersion version) {
        Position root = PositionCodec.encode(Coordinate.parse("users/1"), RootDepths.DEFAULT);
        Mutation mutation = new Mutation(kind, root, json.getBytes(UTF_8), Mutation.ANY_VERSION);
        Request.Write write = new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, root, List.of(mutation));
        return WriteValidator.findRefusal(write, RootDepths.DEFAULT, version);
    }
}
