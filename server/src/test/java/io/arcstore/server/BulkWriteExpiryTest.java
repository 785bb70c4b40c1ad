package io.arcstore.server;

import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.BulkWriters;
import io.arcstore.model.Member;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkWriteExpiryTest {
    @TempDir
    Path directory;

    /** A leader may still hold a write that the previous process of the node has relayed. */
    @Test
    void restartedNodeConfirmsAnExpiryOnlyAfterTheWriteTimeout() throws Exception {
        TestNodes nodes = new TestNodes(directory);
        try {
            List<Member> members = TestNodes.createMembers(3);
            Member member = members.getFirst();
            nodes.createCluster("current", members, TOKEN);
            Request expiry = new Request.ExpireBulkWrites(Long.MAX_VALUE);
            assertThat(nodes.getNode(member).sendRequest(expiry)).isInstanceOf(Response.Done.class);
            nodes.stopNode(member);
            long stopNanos = System.nanoTime();

            TestNode restarted = nodes.startNode("current", member, members, TOKEN);
            waitUntil(() -> restarted.sendRequest(expiry) instanceof Response.Done);

            assertThat(Duration.ofNanos(System.nanoTime() - stopNanos)).isGreaterThan(BulkWriters.WRITE_TIMEOUT);
        } finally {
            nodes.stopAll();
        }
    }
}
