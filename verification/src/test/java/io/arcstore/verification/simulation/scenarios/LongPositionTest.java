package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scan;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.SubringQuery;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongPositionTest extends Scenario {
    @Test
    void nodeRefusesAPositionLongerThanAnyCoordinate() {
        Position root = inspector.getPosition(ROOT);
        Position tooLong = new Position(Arrays.copyOf(root.bytes(), 2000));
        long epoch = inspector.getArc(ROOT).getEpoch();

        for (Request read : List.of(
                new Request.Read(ARC_ID, epoch, root, List.of(Scan.ofInterval(new Interval(root, tooLong)))),
                new Request.Read(ARC_ID, epoch, null, List.of(Scan.ofInterval(new Interval(tooLong, Position.MAX)))),
                new Request.Read(ARC_ID, epoch, tooLong, List.of()))) {
            assertThatThrownBy(() -> callNode("n1", read))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
        }
    }

    @Test
    void cursorAtTheLongestCoordinateContinues() {
        String parent = ROOT + "/a".repeat(Limits.MAX_COORDINATE_SEGMENTS - 3);
        String prefix = parent + "/" + "x".repeat(Limits.MAX_COORDINATE_BYTES - parent.length() - 2);
        client.put(prefix + "a", OLD_VALUE).awaitValue();
        client.put(prefix + "b", NEW_VALUE).awaitValue();
        SubringQuery query = SubringQuery.ofDescendants(parent, 1, 1, false);

        SubringResult first =
                client.read(List.of(query)).awaitValue().subrings().getFirst();

        assertThat(awaitValues(client.readNextPage(query, first))).containsExactly(NEW_VALUE);
    }
}
