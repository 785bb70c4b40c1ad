package io.arcstore.verification.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs rounds of faults in a seeded order. A round injects one main fault and up to two transient ones, removes them,
 * and requires complete recovery. It damages at most one disk, so a current copy of each acknowledged write survives.
 */
final class FaultSchedule {
    private final ClusterObserver observer;
    private final Workload workload;
    private final Findings findings;
    private final RandomGenerator random;
    private final List<Fault> faults;
    private final List<String> nodeIds;
    private final FaultInjector injector;
    private final MembershipChanger membership;
    private final DrainCheck drainCheck;

    FaultSchedule(
            ClusterProcesses processes,
            ClusterObserver observer,
            Workload workload,
            List<Fault> faults,
            long seed,
            Findings findings) {
        this.observer = observer;
        this.workload = workload;
        this.findings = findings;
        this.faults = faults;
        this.random = new SplittableRandom(seed).split();
        this.nodeIds = new ArrayList<>(observer.getMemberIds());
        this.injector = new FaultInjector(processes, nodeIds, random, findings);
        this.membership = new MembershipChanger(processes, injector, nodeIds, random, findings);
        this.drainCheck = new DrainCheck(processes, observer, injector, membership, workload, findings);
    }

    /** Runs permutations of the faults until {@code duration} has passed or, if it is null, runs one permutation. */
    void runRounds(@Nullable Duration duration) {
        long startNanos = System.nanoTime();
        List<Fault> permutation = new ArrayList<>(faults);
        for (int round = 0;
                duration == null ? round < faults.size() : System.nanoTime() - startNanos < duration.toNanos();
                round++) {
            if (round % faults.size() == 0) {
                Collections.shuffle(permutation, random);
            }
            Waits.sleep(Duration.ofMillis(random.nextInt(500, 3_000)));
            findings.incrementCount("rounds");
            findings.logEvent("round " + round + "; " + findings.formatProgress());
            runRound(permutation.get(round % faults.size()));
            observer.waitUntilRecovered();
            workload.waitUntilWritable();
            membership.destroyRemovedNodes(observer.getMemberIds());
            new LocalityCheck(observer, workload, findings).checkLocality(random);
        }
    }

    private void runRound(Fault fault) {
        int initialKillCount = injector.getKillCount();
        switch (fault.getCategory()) {
            case PROCESS, NETWORK -> {
                injector.injectFault(fault);
                waitRandomDuration();
                injectTransientFaults(0);
            }
            case DISK -> {
                // The transient faults come first, so that the damaged disk can be one of only two current copies.
                injectTransientFaults(1);
                injector.injectFault(fault);
            }
            case MEMBERSHIP -> {
                observer.throttleMigration();
                membership.beginChange(fault);
                injectTransientFaults(1);
            }
            case DRAIN -> {
                drainCheck.runDrain(fault, nodeIds.get(random.nextInt(nodeIds.size())));
                return;
            }
        }
        if (fault.getCategory() == Fault.Category.DISK || random.nextInt(3) == 0) {
            findings.logEvent("restarting the killed nodes");
            injector.restartNodes();
            waitRandomDuration();
        }
        injector.removeAllFaults();
        if (fault == Fault.REPLACE_DEAD_NODE && injector.getKillCount() > initialKillCount) {
            membership.recoverFromDeadNode(observer);
        }
        observer.restoreMigrationRate();
    }

    private void injectTransientFaults(int minCount) {
        List<Fault> candidates = faults.stream().filter(Fault::isTransient).toList();
        int faultCount = candidates.isEmpty() ? 0 : random.nextInt(minCount, 3);
        for (int index = 0; index < faultCount; index++) {
            if (random.nextInt(3) == 0) {
                findings.logEvent("restarting the killed nodes, so that the next fault interrupts their recovery");
                injector.restartNodes();
            }
            injector.injectFault(candidates.get(random.nextInt(candidates.size())));
            waitRandomDuration();
        }
    }

    /** One wait in eight exceeds the 10 s after which a silent voter is demoted. */
    private void waitRandomDuration() {
        Waits.sleep(
                Duration.ofMillis(random.nextInt(8) == 0 ? random.nextInt(10_000, 14_000) : random.nextInt(50, 3_000)));
    }
}
