package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanLimit;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class SnapshotAccessTest {
    /** A step that starts after the deadline of its read is refused before it returns. */
    @Test
    @SuppressWarnings("unchecked")
    void scanThatFollowsAnImmediateRefusalOfThePrimaryIsAnswered() {
        Response refusal = Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "timeout");
        SnapshotAccess.Sender sender = (SnapshotAccess.Sender) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SnapshotAccess.Sender.class},
                (proxy, method, arguments) -> {
                    if (method.getName().equals("querySnapshot")) {
                        ((BiConsumer<Response, ?>) arguments[4]).accept(refusal, null);
                    }
                    return null;
                });
        List<Arc> partitions = List.of(createArc(1), createArc(2));
        SnapshotAccess access = new SnapshotAccess(sender, partitions.get(0), partitions);
        List<Response> responses = new ArrayList<>();

        partitions.forEach(
                partition -> access.scanPartition(partition, List.of(), ScanLimit.FULL_REPLY, responses::add));

        assertThat(responses).containsExactly(refusal, refusal);
    }

    private static Arc createArc(long arcId) {
        return Arc.createInitial(arcId, new Extent(Interval.ALL, null), List.of("n1"));
    }
}
