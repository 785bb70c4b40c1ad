package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures a cluster that receives five times its peak throughput, and then has clients that stop reading. */
@Command(
        name = "overload",
        showDefaultValues = true,
        description = "Measures three nodes at 5 times their peak throughput, and with clients that stop reading. "
                + "Needs Linux, and several idle cores besides those of the cluster.")
final class OverloadCommand implements Callable<Integer> {
    private static final double PAGE_BUDGET_MILLIS = 15;
    private static final int STALLED_CLIENTS_PER_NODE = 4;

    @Mixin
    private LocalClusterOptions cluster = new LocalClusterOptions();

    @Option(names = "--cpus", description = "The cores that all nodes share, in the syntax of taskset.")
    private String cpus = "0-1";

    @Option(names = "--clients", description = "The number of clients, each with two threads.")
    private int clientCount = 4;

    private final Findings findings;

    OverloadCommand(Findings findings) {
        this.findings = findings;
    }

    @Override
    public Integer call() throws IOException {
        try (ClusterProcesses processes = cluster.createProcesses(Capabilities.NONE, findings)) {
            processes.startCluster(List.of("taskset", "-c", cpus), 3, cluster.getBasePort());
            try (PageLoad load = new PageLoad(processes.getClientOptions(), clientCount)) {
                long peakRate = findPeakRate(load);
                load.measureWindow(peakRate / 3, 10);
                logWindow("baseline", load.measureWindow(peakRate / 3, 10), processes);
                checkOverload(load, peakRate, processes);
                checkStalledClients(load, peakRate / 3, processes);
            }
            processes.checkForCrashes();
        }
        return findings.printReport(List.of(Promise.OVERLOAD, Promise.STABILITY));
    }

    /** Raises the rate, slowly enough for the compiler, until three steps in a row give no higher throughput. */
    private long findPeakRate(PageLoad load) {
        long peakRate = 0;
        load.measureWindow(3_000, 40);
        for (long rate = 4_000, saturatedStepCount = 0; saturatedStepCount < 3; rate = rate * 6 / 5) {
            PageLoad.Window window = load.measureWindow(rate, 5);
            findings.logEvent("ramp: " + window);
            saturatedStepCount = window.getSuccessRate() > peakRate ? 0 : saturatedStepCount + 1;
            peakRate = Math.max(peakRate, window.getSuccessRate());
        }
        return peakRate;
    }

    private void checkOverload(PageLoad load, long peakRate, ClusterProcesses processes) throws IOException {
        PageLoad.Window overload = load.measureWindow(5 * peakRate, 30);
        logWindow("overload", overload, processes);
        checkCondition(overload.sentRate() >= 4.9 * peakRate, "the clients send 5 times " + peakRate + "/s");
        checkCondition(overload.getSuccessRate() >= 0.8 * peakRate, "80% of the peak of " + peakRate + "/s remain");
        checkCondition(overload.refusalRate() >= 99 * overload.otherFailureRate(), "99% of the excess get OVERLOADED");
        for (int second = 1; second <= 5; second++) {
            logWindow("second " + second + " after the overload", load.measureWindow(peakRate / 3, 1), processes);
        }
        checkBudget("seconds 6 to 10 after the overload", load.measureWindow(peakRate / 3, 5), processes);
    }

    private void checkStalledClients(PageLoad load, long rate, ClusterProcesses processes) throws IOException {
        ClientOptions options = processes.getClientOptions();
        List<StalledClient> stalledClients = new ArrayList<>();
        try (ArcstoreClient client = ArcstoreClient.connect(options)) {
            Topology topology = client.fetchTopology();
            for (Member node : topology.getCluster().members()) {
                for (int index = 0; index < STALLED_CLIENTS_PER_NODE; index++) {
                    stalledClients.add(new StalledClient(topology, node, options.token()));
                }
            }
            checkBudget("with stalled clients", load.measureWindow(rate, 30), processes);
            findings.logEvent("stalled clients: " + stalledClients);
        } finally {
            for (StalledClient stalledClient : stalledClients) {
                stalledClient.close();
            }
        }
    }

    private void checkBudget(String phase, PageLoad.Window window, ClusterProcesses processes) throws IOException {
        logWindow(phase, window, processes);
        checkCondition(
                window.pageP99Millis() <= PAGE_BUDGET_MILLIS
                        && window.getSuccessRate() >= 0.99 * window.sentRate()
                        && window.refusalRate() + window.otherFailureRate() == 0,
                "pages are within budget and no call fails, " + phase);
    }

    private void checkCondition(boolean isMet, String condition) {
        findings.checkPromise(Promise.OVERLOAD, isMet, () -> "expected that " + condition);
    }

    private void logWindow(String phase, PageLoad.Window window, ClusterProcesses processes) throws IOException {
        findings.logEvent(phase + ": " + window + "; peak resident MiB " + processes.getPeakResidentMebibytes());
    }
}
