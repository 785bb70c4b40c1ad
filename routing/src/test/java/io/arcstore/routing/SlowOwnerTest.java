package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Request;
import io.arcstore.routing.RouterFixture.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop reads on a manual clock, against a model of three owners whose latencies have a long tail. */
class SlowOwnerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int READS_PER_SECOND = 1000;
    private static final int FAULT_START_MILLIS = 10_000;
    private static final int END_MILLIS = 40_000;

    /** What happens to n1, the first reader, unless the name says otherwise. */
    enum Fault {
        NONE,
        DELAY,
        /** The tail of every node is so long that the hedge delay approaches the delay of n1. */
        DELAY_AMONG_NOISY_NODES,
        DELAY_OF_CONFIRMING_VOTER,
        DELAY_OF_CHANGING_NODE,
        LOSS,
        SLOW_DISK,
        FREEZES,
        PAUSE,
        DELAY_OF_OTHER_NODES,
        DELAY_OF_ALL_NODES
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Long> latenciesNanos = new ArrayList<>();
    private int thirdOwnerCount;
    private int firstReaderCount;

    static Stream<Arguments> listFaultsOfOneNode() {
        return Stream.of(Fault.values())
                .filter(fault ->
                        fault != Fault.DELAY_OF_ALL_NODES && fault != Fault.DELAY_OF_OTHER_NODES && fault != Fault.NONE)
                .flatMap(fault -> Stream.of(Arguments.of(fault, 1), Arguments.of(fault, 100)));
    }

    @ParameterizedTest
    @MethodSource("listFaultsOfOneNode")
    void oneSlowOwnerKeepsReadsWithinThePageBudget(Fault fault, int clientCount) {
        runClients(fault, clientCount);

        assertThat(getPercentileNanos(0.99)).isLessThan(15 * MILLISECOND);
        assertThat(getFraction(thirdOwnerCount)).isLessThan(0.1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void healthyClusterKeepsReadsOnTheFirstReader(int clientCount) {
        runClients(Fault.NONE, clientCount);

        assertThat(getFraction(thirdOwnerCount)).isLessThan(0.03);
        assertThat(getFraction(firstReaderCount)).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void uniformlySlowClusterGetsFewHedges(int clientCount) {
        runClients(Fault.DELAY_OF_ALL_NODES, clientCount);

        assertThat(getFraction(thirdOwnerCount)).isLessThan(0.05);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void twoDelayedOwnersCostOneOfTheirRoundTrips(int clientCount) {
        runClients(Fault.DELAY_OF_OTHER_NODES, clientCount);

        assertThat(getPercentileNanos(0.9)).isLessThan(25 * MILLISECOND);
        assertThat(getFraction(thirdOwnerCount)).isLessThan(0.1);
    }

    private void runClients(Fault fault, int clientCount) {
        for (int index = 0; index < clientCount; index++) {
            new Client(fault).runReads(READS_PER_SECOND / 1000.0 / clientCount);
        }
        latenciesNanos.sort(null);
    }

    private long getPercentileNanos(double fraction) {
        return latenciesNanos.get((int) (fraction * latenciesNanos.size()));
    }

    private double getFraction(int readCount) {
        return (double) readCount / latenciesNanos.size();
    }

    private final class Client {
        private final RouterFixture fixture = new RouterFixture();
        private final Map<String, Long> retransmissionNanos = new HashMap<>();
        private final Fault fault;
        private int millis;

        Client(Fault fault) {
            this.fault = fault;
            fixture.roundTripNanos = this::drawRoundTripNanos;
            fixture.requestListener = this::serveRead;
        }

        void runReads(double readsPerMilli) {
            for (; millis < END_MILLIS; millis++) {
                if (random.nextDouble() < readsPerMilli) {
                    startRead(millis >= FAULT_START_MILLIS);
                }
                fixture.advanceMillis(1);
            }
            fixture.advanceMillis(2L * RouterFixture.TIMEOUT_MILLIS);
        }

        private void startRead(boolean isMeasured) {
            long startNanos = fixture.getNanos();
            fixture.router.read(
                    "users/1",
                    List.of(Subring.ofDocument("")),
                    RouterFixture.TIMEOUT_NANOS,
                    page -> {
                        if (isMeasured) {
                            latenciesNanos.add(fixture.getNanos() - startNanos);
                            thirdOwnerCount += page.nodes().size() > 2 ? 1 : 0;
                            firstReaderCount += page.nodes().get(0).equals("n1") ? 1 : 0;
                        }
                    },
                    failure -> {
                        throw failure;
                    });
        }

        private void serveRead(Sent read) {
            long delayNanos = drawRoundTripNanos(read.node());
            if (random.nextInt(4) == 0) {
                boolean isDiskSlow = getFault(read.node()) == Fault.SLOW_DISK;
                delayNanos += isDiskSlow ? 100 * MILLISECOND : MILLISECOND / 2;
            }
            if (read.request() instanceof Request.TentativeRead) {
                fixture.schedule(delayNanos, () -> fixture.answerTentatively(read));
            } else {
                long probeNanos = RouterFixture.OWNERS.stream()
                        .filter(node -> !node.equals(read.node()))
                        .mapToLong(this::drawRoundTripNanos)
                        .min()
                        .orElseThrow();
                fixture.schedule(delayNanos + probeNanos, () -> fixture.answerRead(read));
            }
        }

        /** Without a fault, the median is 1 ms and the 99th percentile 4 ms. */
        private long drawRoundTripNanos(String node) {
            long baseNanos = (long) (MILLISECOND * StrictMath.exp(0.6 * random.nextGaussian()));
            if (fault == Fault.DELAY_AMONG_NOISY_NODES && random.nextInt(8) == 0) {
                baseNanos += random.nextLong(10 * MILLISECOND);
            }
            return baseNanos
                    + switch (getFault(node)) {
                        case NONE, SLOW_DISK -> 0;
                        case DELAY,
                                DELAY_OF_OTHER_NODES,
                                DELAY_AMONG_NOISY_NODES,
                                DELAY_OF_CONFIRMING_VOTER,
                                DELAY_OF_CHANGING_NODE -> 20 * MILLISECOND;
                        case DELAY_OF_ALL_NODES -> 10 * MILLISECOND + 10 * baseNanos;
                        case LOSS -> drawRetransmissionDelayNanos(node);
                        case FREEZES -> Math.max(0, 50 - millis % 250) * MILLISECOND;
                        case PAUSE -> END_MILLIS * MILLISECOND;
                    };
        }

        /** A lost segment delays everything behind it. */
        private long drawRetransmissionDelayNanos(String node) {
            long nowNanos = fixture.getNanos();
            if (retransmissionNanos.getOrDefault(node, 0L) <= nowNanos && random.nextInt(20) == 0) {
                retransmissionNanos.put(node, nowNanos + 200 * MILLISECOND);
            }
            return Math.max(0, retransmissionNanos.getOrDefault(node, 0L) - nowNanos);
        }

        private Fault getFault(String node) {
            String slowNode = switch (fault) {
                case DELAY_OF_ALL_NODES -> node;
                case DELAY_OF_OTHER_NODES -> node.equals("n1") ? "n2" : node;
                case DELAY_OF_CONFIRMING_VOTER -> "n3";
                case DELAY_OF_CHANGING_NODE -> RouterFixture.OWNERS.get(millis / 3000 % 3);
                default -> "n1";
            };
            return millis >= FAULT_START_MILLIS && node.equals(slowNode) ? fault : Fault.NONE;
        }
    }
}
