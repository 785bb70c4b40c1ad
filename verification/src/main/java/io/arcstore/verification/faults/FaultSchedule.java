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
 * and requires complete recovery. An intact, current copy of each acknowledged write survives every round.
 */
final class FaultSchedule {
    private static final Duration MAXIMUM_LOAD_DURATION = Duration.ofSeconds(5);

    private final ClusterProcesses processes;
    private final ClusterObserver observer;
    private final Workload workload;
    private final Findings findings;
    private final RandomGenerator random;
    private final List<Fault> faults;
    private final List<String> nodeIds;
    private final FaultInjector injector;
    private final MembershipChanger membership;
    private final DrainCheck drainCheck;
    private final RebootInjector reboots;
    private @Nullable MaximumLoad lastMaximumLoad;

    FaultSchedule(
            ClusterProcesses processes,
            ClusterObserver observer,
            Workload workload,
            List<Fault> faults,
            long seed,
            Findings findings) {
        this.processes = processes;
        this.observer = observer;
        this.workload = workload;
        this.findings = findings;
        this.faults = faults;
        this.random = new SplittableRandom(seed).split();
        this.nodeIds = new ArrayList<>(observer.getMemberIds());
        this.injector = new FaultInjector(processes, nodeIds, random, findings);
        this.membership = new MembershipChanger(processes, injector, nodeIds, random, findings);
        this.drainCheck = new DrainCheck(processes, observer, injector, membership, workload, findings);
        this.reboots =
                new RebootInjector(observer.confirmTopology().getClusterId(), new SplittableRandom(seed), findings);
        processes.setStartListener(reboots::prepareStart);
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
            Fault fault = permutation.get(round % faults.size());
            reboots.selectNodes(nodeIds, fault);
            runRound(fault);
            observer.waitUntilRecovered();
            workload.waitUntilWritable();
            membership.destroyRemovedNodes(observer.getMemberIds());

            new LocalityCheck(observer, workload, findings).checkLocality(random);
        }
    }

    private void runRound(Fault fault) {
        switch (fault.getCategory()) {
            case PROCESS, NETWORK -> {
                injector.injectFault(fault);
                waitRandomDuration();
                injectTransientFaults(0);
                removeFaults(false);
            }
            case DISK -> {
                if (fault == Fault.OLD_DISK) {
                    injector.saveMissingDiskCopies();
                }
                // The transient faults come first, so that the damaged disk can be one of only two current copies.
                injectTransientFaults(1);
                injector.injectFault(fault);
                removeFaults(true);
            }
            case POWER -> {
                new PowerCutCheck(processes, observer, injector, workload, findings).cutPower(nodeIds, random);
                waitRandomDuration();
                removeFaults(false);
            }
            case DAMAGE -> runDamageRound(fault);
            case SPACE -> runFullDiskRound(fault);
            case LOAD -> runMaximumLoadRound();
            case BACKUP -> runBackupRound();
            case MEMBERSHIP -> runMembershipRound(fault);
            case DRAIN -> drainCheck.runDrain(fault, nodeIds.get(random.nextInt(nodeIds.size())));
        }
    }

    private void runDamageRound(Fault fault) {
        DamageInjector damage = new DamageInjector(processes, observer, workload, random, findings);
        damage.injectDamage(fault);
        injector.restartNodes();
        injectTransientFaults(0);
        removeFaults(false);
        observer.waitUntilRecovered();
        damage.checkRepair();
    }

    /** At least one node restarts on its full disk. */
    private void runFullDiskRound(Fault fault) {
        List<String> shuffledIds = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffledIds, random);
        List<String> targetIds = shuffledIds.subList(0, random.nextInt(shuffledIds.size()) + 1);
        FullDiskCheck check = new FullDiskCheck(processes, targetIds, workload, findings);
        check.fillDisks(fault);
        check.checkService();
        findings.recordFault(Fault.KILL, targetIds.subList(0, 1));
        processes.killNodes(targetIds.subList(0, 1));
        injectTransientFaults(0);
        removeFaults(false);
        check.checkService();
        check.freeSpace();
    }

    /** The documents stay for the following rounds, until the next one of this kind. */
    private void runMaximumLoadRound() {
        if (lastMaximumLoad != null) {
            lastMaximumLoad.deleteDocuments();
        }
        findings.recordFault(Fault.MAXIMUM_REQUESTS, List.of());
        MaximumLoad load = new MaximumLoad(workload, random, findings);
        lastMaximumLoad = load;
        load.checkEachCall();
        load.sendCallsDuring(() -> {
            Waits.sleep(MAXIMUM_LOAD_DURATION);
            injectTransientFaults(1);
            removeFaults(false);
            Waits.sleep(MAXIMUM_LOAD_DURATION);
        });
    }

    private void runBackupRound() {
        findings.recordFault(Fault.BACKUP, List.of());
        BackupCheck check = new BackupCheck(processes, workload, findings);
        check.checkBackupsDuring(() -> {
            waitRandomDuration();
            injectTransientFaults(1);
            removeFaults(false);
            observer.waitUntilRecovered();
        });
        check.checkBackup(/* isDrained= */ false);
    }

    private void runMembershipRound(Fault fault) {
        int initialKillCount = injector.getKillCount();
        observer.throttleMigration();
        membership.beginChange(fault);
        injectTransientFaults(1);
        removeFaults(false);
        if (fault == Fault.REPLACE_DEAD_NODE && injector.getKillCount() > initialKillCount) {
            membership.recoverFromDeadNode(observer);
        }
        observer.restoreMigrationRate();
    }

    /** If {@code alwaysRestartsFirst}, and otherwise one time in three, killed nodes start under the remaining faults. */
    private void removeFaults(boolean alwaysRestartsFirst) {
        if (alwaysRestartsFirst || random.nextInt(3) == 0) {
            findings.logEvent("restarting the killed nodes");
            injector.restartNodes();
            waitRandomDuration();
        }
        injector.removeAllFaults();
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
