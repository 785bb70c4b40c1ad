package io.arcstore.controller;

import io.arcstore.controller.split.ArcReport;
import io.arcstore.controller.split.LoadSummary;
import io.arcstore.controller.split.RequestedSplit;
import io.arcstore.controller.split.RootSplitter;
import io.arcstore.controller.split.SplitProposal;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.ArcLimit;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Feeds the reports to the {@link RootSplitter}, and requests the splits that it or an operator proposes. */
final class SplitPlacementOperations {
    private final ControllerHost host;
    private final ReportTable reports;
    private final RootSplitter splitter;
    private final Map<Long, SplitProposal> proposals = new TreeMap<>();
    private boolean isSummarizing;
    private long nextStatisticsNanos;

    SplitPlacementOperations(ControllerHost host, ReportTable reports) {
        this.host = host;
        this.reports = reports;
        splitter = new RootSplitter(host.getScheduler(), host::call, this::addAutomaticProposal);
        nextStatisticsNanos = host.getScheduler().getNanos();
    }

    /** Requests the proposed splits, dropping those of arcs that have changed or are changing, and requests statistics when due. */
    void addOperations(TopologyDraft draft) {
        proposals.forEach((arcId, proposal) -> {
            Placement row = draft.getRow(arcId);
            if (!draft.isFull()
                    && !row.isChanging()
                    && row.arc().splitEpoch() == proposal.arc().splitEpoch()
                    && reports.findCurrentReport(row) != null) {
                draft.requestSplit(arcId, proposal.factory()::apply);
            }
        });
        proposals.clear();
        if (!isSummarizing
                && host.getScheduler().getNanos() - nextStatisticsNanos >= 0
                && reports.isEveryMemberKnown(0)) {
            startStatistics(draft.getBase());
        }
    }

    /** Throws {@link ArcstoreException} if {@code request} cannot be met. */
    Response advanceRequest(ControllerRequest.SplitRoot request) {
        Topology topology = host.getTopology();
        RequestedSplit split = new RequestedSplit(topology, request.coordinate(), this::addRequestedProposal);
        boolean isComplete = switch (request.layout()) {
            case ControllerRequest.Stripes stripes -> split.advanceToStripes(stripes.count());
            case ControllerRequest.Boundaries boundaries -> split.advanceToBoundaries(boundaries.children());
            case ControllerRequest.EqualPartitions partitions ->
                split.advanceToPartitions(partitions.count(), this::findReport, splitter);
        };
        if (!isComplete && !hasRoomForRequest()) {
            throw AdminEdits.createRefusal("cannot split " + request.coordinate() + ": the cluster has "
                    + topology.getPlacements().size() + " arcs, which is too close to the limit of "
                    + ArcLimit.MAX_REPLICAS_PER_NODE + " replicas on one node; add nodes first");
        }
        return new ControllerResponse.SplitProgress(topology.getEpoch(), isComplete);
    }

    ControllerResponse.RootRanking rankRoots() {
        return splitter.rankRoots();
    }

    private void startStatistics(Topology topology) {
        isSummarizing = true;
        List<ReportTable.ArcEntry> entries = reports.copyArcEntries();
        host.compute(
                () -> new LoadSummary(
                        topology,
                        entries.stream().map(SplitPlacementOperations::toReport).toList()),
                summary -> {
                    isSummarizing = false;
                    nextStatisticsNanos = host.getScheduler().getNanos() + RootSplitter.INTERVAL_NANOS;
                    splitter.sampleArcs(summary);
                });
    }

    private void addAutomaticProposal(SplitProposal proposal) {
        if (!host.getTopology().getCluster().isDraining()) {
            addProposal(proposal);
        }
    }

    private void addRequestedProposal(SplitProposal proposal) {
        if (hasRoomForRequest()) {
            addProposal(proposal);
        }
    }

    private boolean hasRoomForRequest() {
        Topology topology = host.getTopology();
        return topology.getPlacements().size() + RequestedSplit.MAX_ARCS_PER_PROPOSAL
                <= ArcLimit.computeMaxArcCount(topology.getCluster());
    }

    private void addProposal(SplitProposal proposal) {
        proposals.put(proposal.arc().id(), proposal);
    }

    private Optional<ArcReport> findReport(long arcId) {
        return Optional.of(host.getTopology().getPlacement(arcId))
                .filter(row -> !row.isChanging())
                .map(reports::findCurrentReport)
                .map(SplitPlacementOperations::toReport);
    }

    private static ArcReport toReport(ReportTable.ArcEntry entry) {
        return new ArcReport(entry.status(), entry.writesPerSecond());
    }
}
