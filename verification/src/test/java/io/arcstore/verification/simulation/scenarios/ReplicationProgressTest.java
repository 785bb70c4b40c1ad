package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Only n1 receives entries. So the writes of arc 1, which it leads, stay uncommitted, and those of arc 2, which n2 leads, need n1. */
class ReplicationProgressTest extends Scenario {
    private static final int LIMIT_BYTES = 2 << 20;
    private static final int SMALL_DOCUMENT_BYTES = 60_000;
    private static final ClusterConfig CONFIG = ClusterConfig.of(3, 3);

    private int lastUserId = 1;

    ReplicationProgressTest() {
        super(CONFIG.withOptions(CONFIG.options()
                .withMemory(new MemoryBudget(1 << 20, 2 * LIMIT_BYTES, 1 << 20, LIMIT_BYTES, 256 << 10, 32 << 20))));
    }

    @BeforeEach
    void blockCommitsOfFirstArc() {
        for (int arcId = 1; arcId <= OWNERS.size(); arcId++) {
            operator.requestLeader(arcId, OWNERS.get(arcId - 1)).awaitValue();
            awaitLeader(arcId, OWNERS.get(arcId - 1));
            putDocuments(arcId, 1, 0).getFirst().awaitValue();
        }
        MessageHold lostAppends = cluster.getNetwork()
                .holdMessages(envelope -> envelope.message() instanceof PeerMessage.Consensus consensus
                        && consensus.message() instanceof RaftMessage.Append append
                        && !append.entries().isEmpty()
                        && !envelope.receiverId().equals("n1"));
        addRepair(lostAppends::stopCapturing);
    }

    @OnBothWritePaths
    void smallWritesBeyondTheLimitAreRefused() {
        List<Reply<Long>> puts = putDocuments(1, 2 * LIMIT_BYTES / SMALL_DOCUMENT_BYTES, SMALL_DOCUMENT_BYTES);
        cluster.runFor(300 * MILLISECOND);

        assertThat(countUncommittedBytes()).isBetween((long) LIMIT_BYTES, LIMIT_BYTES + 2L * SMALL_DOCUMENT_BYTES);
        assertThat(puts.stream().map(Reply::findErrorCode).distinct()).containsOnly(null, ErrorCode.OVERLOADED);
    }

    @OnBothWritePaths
    void appendHasRoomBesideTheUncommittedWritesOfItsReceiver() {
        putDocuments(1, 1, LIMIT_BYTES);
        cluster.waitUntil("n1 has reached the limit", () -> countUncommittedBytes() >= LIMIT_BYTES);

        Reply<Long> put = putDocuments(2, 1, LIMIT_BYTES / 4).getFirst();
        cluster.runFor(SECOND);

        assertThat(put.findValue()).isNotNull();
    }

    @OnBothWritePaths
    void newWritesDoNotTakeTheAdmissionForWhichAnAppendWaits() {
        putDocuments(1, 1, LIMIT_BYTES * 19 / 10);
        cluster.waitUntil("n1 has reached the limit", () -> countUncommittedBytes() >= LIMIT_BYTES);

        Reply<Long> put = putDocuments(2, 1, LIMIT_BYTES / 4).getFirst();
        for (int round = 0; round < 15; round++) {
            putDocuments(1, 1, 2 * SMALL_DOCUMENT_BYTES);
            cluster.runFor(200 * MILLISECOND);
        }

        assertThat(put.findValue()).isNotNull();
    }

    /** Each put has its own root, because the check of the history is exponential in the concurrent writes of one root. */
    private List<Reply<Long>> putDocuments(long arcId, int count, int documentBytes) {
        client.setPadding(() -> documentBytes);
        return IntStream.range(0, count)
                .mapToObj(number -> client.put(addNewRoot(arcId) + "/profile", createValue(number)))
                .toList();
    }

    private String addNewRoot(long arcId) {
        String root;
        do {
            root = "users/" + ++lastUserId;
        } while (inspector.getArc(root).id() != arcId);
        roots.add(root);
        return root;
    }

    private long countUncommittedBytes() {
        RaftLog log =
                Objects.requireNonNull(inspector.findReplica("n1", 1)).getRaft().getLog();
        return log.getByteCount(log.getCommitIndex(), log.getLastIndex());
    }
}
