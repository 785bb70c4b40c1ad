package io.arcstore.node.core;

import io.arcstore.protocol.DelayReport;
import io.arcstore.protocol.DelayReport.Tail;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is slow: whether its round trips or its disk take far longer, and twice as often, than those of
 * most of its peers, and of at least two. So a uniformly slow cluster has no slow node. Delay, loss, a starved CPU and freezes
 * lengthen the round trips to all peers, whereas a slow peer lengthens only one, which the median ignores. If most peers
 * freeze together, only this node sees long round trips, so peers also report their pauses. See
 * journal/slow-nodes.md.
 */
final class SlowNodeDetector {
    /** A node becomes slow by a delay that is this many times as frequent as its peers', and stays so at equal frequency. */
    private static final int ENTRY_FREQUENCY_RATIO = 2;

    /** The peers' reports are older than the own measurements, so a delay of the whole cluster reaches them later. */
    private static final int CONFIRMATION_ROUND_COUNT = 3;

    /**
     * Among noisy peers, most nodes exceed the median now and then for about a second. Such a burst stays in a {@link DelayWindow} for
     * 20 rounds, and has ended before a transfer of leaderships could help.
     */
    private static final int NOISY_CONFIRMATION_ROUND_COUNT = 30;

    /** Above one of these references the peers are noisy. */
    private static final long NOISY_ROUND_TRIP_MICROS = 5_000;

    private static final long NOISY_DISK_MICROS = 10_000;

    /** Bridges the gaps of an intermittent fault, in which reads would otherwise return. */
    private static final int RECOVERY_ROUND_COUNT = 20;

    private static final int MIN_PEER_COUNT = 2;
    private static final long ROUND_TRIP_MARGIN_MICROS = 8_000;
    private static final long DISK_MARGIN_MICROS = 20_000;

    /** Above this reference the peers are overloaded too, and their delays vary more. */
    private static final long OVERLOAD_MICROS = 25_000;

    /** A timer samples a pause at a random moment, so it sees only a part of what a frame waits. */
    private static final int MAX_ROUND_TRIP_PER_PAUSE = 4;

    private static final int SLOW_RATIO = 2;
    private static final int OVERLOAD_SLOW_RATIO = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

    private final DelayWindow diskDelays = new DelayWindow();
    private final DelayWindow loopLags = new DelayWindow();
    private Tail roundTrip = Tail.NONE;
    private boolean isSlow;

    /** How many rounds in a row have contradicted {@link #isSlow}. */
    private int contraryRoundCount;

    boolean isSlow() {
        return isSlow;
    }

    long getDiskMicros() {
        return diskDelays.getTail(1).frequentMicros();
    }

    DelayReport createReport(LinkDelay link) {
        return new DelayReport(
                link.takeUnreportedLagMicros(), roundTrip, diskDelays.getTail(1), isSlow, getPauseMicros());
    }

    /** Records how late the current round has started. */
    void recordLoopLag(long micros) {
        loopLags.addSample(micros);
    }

    /**
     * @param links those to the reachable peers that share an arc and have sent a report
     * @param diskMicros the longest wait for the disk in this round
     */
    void completeRound(List<LinkDelay> links, long diskMicros) {
        diskDelays.addSample(diskMicros);
        links.forEach(LinkDelay::completeRound);
        int medianIndex = (links.size() - 1) / 2;
        if (!links.isEmpty()) {
            roundTrip = selectTail(links, medianIndex, link -> link.roundTrips.getTail(1));
        }
        if (links.size() < MIN_PEER_COUNT) {
            if (updateJudgement(false, CONFIRMATION_ROUND_COUNT)) {
                LOGGER.info("This node is no longer slow: it has too few peers for a comparison");
            }
            return;
        }
        int referenceIndex = Math.max(MIN_PEER_COUNT - 1, medianIndex);
        int frequencyRatio = isSlow ? 1 : ENTRY_FREQUENCY_RATIO;
        Tail ownRoundTrip = selectTail(links, medianIndex, link -> link.roundTrips.getTail(frequencyRatio));
        Tail ownDisk = diskDelays.getTail(frequencyRatio);
        Tail peerRoundTrip =
                selectTail(links, referenceIndex, link -> getReport(link).roundTrip());
        Tail peerDisk =
                selectTail(links, referenceIndex, link -> getReport(link).disk());
        boolean isExcessive =
                (isFarAbove(ownRoundTrip, peerRoundTrip, ROUND_TRIP_MARGIN_MICROS) && !arePausesOfPeersTheCause(links))
                        || isFarAbove(ownDisk, peerDisk, DISK_MARGIN_MICROS);
        boolean arePeersNoisy =
                peerRoundTrip.rareMicros() > NOISY_ROUND_TRIP_MICROS || peerDisk.rareMicros() > NOISY_DISK_MICROS;
        if (!updateJudgement(isExcessive, arePeersNoisy ? NOISY_CONFIRMATION_ROUND_COUNT : CONFIRMATION_ROUND_COUNT)) {
            return;
        }
        if (isSlow) {
            LOGGER.warn(
                    "This node is slow: its round trips take {} ms and its disk {} ms, against {} and {} ms on its peers",
                    ownRoundTrip.rareMicros() / 1000,
                    ownDisk.rareMicros() / 1000,
                    peerRoundTrip.rareMicros() / 1000,
                    peerDisk.rareMicros() / 1000);
        } else {
            LOGGER.info("This node is no longer slow");
        }
    }

    private long getPauseMicros() {
        long micros = loopLags.getTail(1).rareMicros();
        return micros > ROUND_TRIP_MARGIN_MICROS ? micros : 0;
    }

    /** Returns whether most peers pause far longer than this node, and long enough to explain their round trips. */
    private boolean arePausesOfPeersTheCause(List<LinkDelay> links) {
        long ownPauseMicros = getPauseMicros();
        long explainedCount = links.stream()
                .filter(link -> getReport(link).pauseMicros() > SLOW_RATIO * ownPauseMicros
                        && MAX_ROUND_TRIP_PER_PAUSE * getReport(link).pauseMicros()
                                >= link.roundTrips.getTail(1).rareMicros())
                .count();
        return 2 * explainedCount > links.size();
    }

    /** Returns whether {@link #isSlow} has changed. */
    private boolean updateJudgement(boolean isExcessive, int confirmationRoundCount) {
        contraryRoundCount = isExcessive == isSlow ? 0 : contraryRoundCount + 1;
        if (contraryRoundCount < (isSlow ? RECOVERY_ROUND_COUNT : confirmationRoundCount)) {
            return false;
        }
        contraryRoundCount = 0;
        isSlow = isExcessive;
        return true;
    }

    private static boolean isFarAbove(Tail tail, Tail reference, long marginMicros) {
        return isFarAbove(tail.rareMicros(), reference.rareMicros(), marginMicros)
                || isFarAbove(tail.frequentMicros(), reference.frequentMicros(), marginMicros);
    }

    private static boolean isFarAbove(long micros, long referenceMicros, long marginMicros) {
        int ratio = referenceMicros > OVERLOAD_MICROS ? OVERLOAD_SLOW_RATIO : SLOW_RATIO;
        return micros > Math.max(referenceMicros + marginMicros, ratio * referenceMicros);
    }

    /** Returns, of each component, the value at {@code index} in ascending order. */
    private static Tail selectTail(List<LinkDelay> links, int index, Function<LinkDelay, Tail> tailOfLink) {
        long[] rareMicros = new long[links.size()];
        long[] frequentMicros = new long[links.size()];
        for (int linkIndex = 0; linkIndex < links.size(); linkIndex++) {
            Tail tail = tailOfLink.apply(links.get(linkIndex));
            rareMicros[linkIndex] = tail.rareMicros();
            frequentMicros[linkIndex] = tail.frequentMicros();
        }
        Arrays.sort(rareMicros);
        Arrays.sort(frequentMicros);
        return new Tail(rareMicros[index], frequentMicros[index]);
    }

    private static DelayReport getReport(LinkDelay link) {
        return Objects.requireNonNull(link.findReport());
    }
}
