package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A frame of n1 takes seconds to arrive. The simulated network has only whole frames, so the scripts report its progress. */
class SlowLinkTest extends Scenario {
    private static final long PROGRESS_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final int CHUNK_BYTES = 1 << 16;
    private static final List<String> FOLLOWERS = List.of("n2", "n3");

    @Test
    void leaderKeepsItsTermWhileItsEntryArrivesWithinTheLimit() {
        assertTermSurvivesTransit(1400 * MILLISECOND);
    }

    @Test
    void leaderKeepsItsTermIfOtherLinksAreSlowToo() {
        cluster.getNode("n2").getProcess().getEndpoint().onPeerFrameProgress("n3", /* isBulk= */ false, 2 * SECOND);
        cluster.getNode("n3").getProcess().getEndpoint().onPeerFrameProgress("n2", /* isBulk= */ false, 2 * SECOND);

        assertTermSurvivesTransit(7 * SECOND);
    }

    @Test
    void leaderWithTheOnlySlowLinkIsReplaced() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        long term = getFollowerTerm();
        holdFramesToFollowers();

        reportProgress(FOLLOWERS, /* isBulk= */ false, 2500 * MILLISECOND);

        assertThat(getFollowerTerm()).isGreaterThan(term);
    }

    private void assertTermSurvivesTransit(long transitNanos) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        long term = getFollowerTerm();
        MessageHold frames = holdFramesToFollowers();
        client.setTimeout(10 * SECOND);
        Reply<Long> write = client.put(PROFILE, NEW_VALUE);

        reportProgress(FOLLOWERS, /* isBulk= */ false, transitNanos);
        frames.release();

        write.awaitValue();
        assertThat(getFollowerTerm()).isEqualTo(term);
    }

    @Test
    void leaderIsReplacedWhenItsFrameStopsArriving() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        holdFramesToFollowers();
        reportProgress(FOLLOWERS, /* isBulk= */ false, 500 * MILLISECOND);
        long term = getFollowerTerm();

        cluster.runFor(SECOND);

        assertThat(getFollowerTerm()).isGreaterThan(term);
    }

    @Test
    void chunkIsRequestedAgainOnlyAfterItStopsArriving() {
        MessageHold chunks = startMoveAndHoldChunks();

        reportProgress(List.of("n4"), /* isBulk= */ true, 8 * SECOND);
        assertThat(chunks.getHeldMessages()).hasSize(1);

        cluster.runFor(3 * SECOND);
        assertThat(chunks.getHeldMessages()).hasSizeGreaterThan(1);
    }

    @Test
    void lostChunkIsRequestedAgainWhileOtherFramesKeepArriving() {
        MessageHold chunks = startMoveAndHoldChunks();

        reportProgress(List.of("n4"), /* isBulk= */ true, 30 * SECOND);

        assertThat(chunks.getHeldMessages()).hasSizeGreaterThan(1);
    }

    private MessageHold holdFramesToFollowers() {
        return holdMessages(envelope -> envelope.senderId().equals("n1") && FOLLOWERS.contains(envelope.receiverId()));
    }

    private MessageHold startMoveAndHoldChunks() {
        client.setPadding(() -> CHUNK_BYTES);
        client.put(BILLING, NEW_VALUE).awaitValue();
        client.put(PROFILE, OLD_VALUE).awaitValue();
        MessageHold chunks = holdMessagesTo("n4", PeerMessage.SnapshotChunk.class);
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4"));
        awaitHeldMessage(chunks);
        return chunks;
    }

    private void reportProgress(List<String> receiverIds, boolean isBulk, long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += PROGRESS_INTERVAL_NANOS) {
            cluster.runFor(PROGRESS_INTERVAL_NANOS);
            for (String receiverId : receiverIds) {
                cluster.getNode(receiverId)
                        .getProcess()
                        .getEndpoint()
                        .onPeerFrameProgress("n1", isBulk, PROGRESS_INTERVAL_NANOS);
            }
        }
    }

    private long getFollowerTerm() {
        return inspector.findReplica("n2", ARC_ID).getRaft().getTerm();
    }
}
