package io.arcstore.node.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.HeartbeatEcho;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A snapshot of a process is a second instance that has had the same inputs. */
class HeartbeatEchoesTest {
    private static final long RESTORED = 1;
    private static final long WITNESS = 2;

    private final HeartbeatEchoes original = new HeartbeatEchoes(RESTORED);
    private final HeartbeatEchoes snapshot = new HeartbeatEchoes(RESTORED);
    private final HeartbeatEchoes witness = new HeartbeatEchoes(WITNESS);

    @Test
    void restoredProcessFindsItsRollbackAfterItsOwnCountersHaveCaughtUp() {
        exchangeHeartbeats(original, snapshot);
        exchangeHeartbeats(original);
        for (int count = 0; count < 100; count++) {
            witness.recordEcho("restored", RESTORED, snapshot.createEcho("witness"), 100);
        }

        HeartbeatEcho echo = witness.createEcho("restored");

        assertThat(snapshot.provesOwnRollback("witness", WITNESS, echo, 100)).isTrue();
        assertThat(witness.hasSeenLaterState("restored", RESTORED, snapshot.createEcho("witness")))
                .isTrue();
    }

    @Test
    void peerThatHasSeenNothingSinceTheSnapshotIsNoWitness() {
        exchangeHeartbeats(original, snapshot);

        assertThat(snapshot.provesOwnRollback("witness", WITNESS, witness.createEcho("restored"), 0))
                .isFalse();
        assertThat(witness.hasSeenLaterState("restored", RESTORED, snapshot.createEcho("witness")))
                .isFalse();
    }

    @Test
    void restartedWitnessProvesTheRollbackByTheSequenceOfTheLog() {
        witness.recordEcho("restored", RESTORED, snapshot.createEcho("witness"), 8);

        assertThat(snapshot.provesOwnRollback("witness", WITNESS, witness.createEcho("restored"), 7))
                .isTrue();
    }

    @Test
    void lostRepeatedAndReorderedHeartbeatsOfRestartingPeersProveNothing() {
        record Heartbeat(int senderIndex, long incarnation, HeartbeatEcho echo) {}
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            long[] incarnations = {1, 2};
            HeartbeatEchoes[] processes = {new HeartbeatEchoes(1), new HeartbeatEchoes(2)};
            List<Heartbeat> sent = new ArrayList<>();
            for (int step = 0; step < 200; step++) {
                int index = random.nextInt(2);
                if (step % 40 == 39) {
                    incarnations[index] = step;
                    processes[index] = new HeartbeatEchoes(step);
                }
                sent.add(new Heartbeat(index, incarnations[index], processes[index].createEcho("peer")));
                Heartbeat heartbeat = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 30)));
                HeartbeatEchoes receiver = processes[1 - heartbeat.senderIndex()];
                assertThat(receiver.provesOwnRollback("peer", heartbeat.incarnation(), heartbeat.echo(), 0))
                        .isFalse();
                receiver.recordEcho("peer", heartbeat.incarnation(), heartbeat.echo(), 0);
            }
        }
    }

    /** The witness hears only the first of {@code processes}. */
    private void exchangeHeartbeats(HeartbeatEchoes... processes) {
        HeartbeatEcho echo = witness.createEcho("restored");
        List<HeartbeatEcho> replies = new ArrayList<>();
        for (HeartbeatEchoes process : processes) {
            process.recordEcho("witness", WITNESS, echo, 0);
            replies.add(process.createEcho("witness"));
        }
        witness.recordEcho("restored", RESTORED, replies.getFirst(), 0);
    }
}
