package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ControllerResponse.Blocker;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ResumeBlockers;
import io.arcstore.protocol.StopSafety;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Drain and resume. Both commit the new drain state, request the fences in that epoch and, if they are many, in the
 * following ones, and then wait until the rows show that the arcs have committed them.
 * All state is in the topology, so the next leader of the controller continues after a crash.
 *
 * <p>A row without a pending fence covers the child arcs of a split too. If the arc committed the fence first, the child arcs
 * inherit it. If it split first, the descriptor that reports the fence also reports the split, and the epoch that folds
 * it adds the child arcs with the fence pending.
 *
 * <p>If folding the reported fences would take several more epochs, the callers do not wait for those: the reports prove the commits.
 */
final class DrainProtocol {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FOLD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A change of an arc's leader shows as a backlog until the followers have answered, so one poll does not refuse a resume. */
    private static final int MAX_RESUME_POLLS = 3;

    private static final long RESUME_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Further callers get the current progress at once. */
    private static final int MAX_WAITERS = 64;

    private final ControllerHost host;
    private final TopologyWriter writer;
    private final ReportTable reports;
    private final StatusRelay statusRelay;
    private final List<Waiter> waiters = new ArrayList<>();

    /** The last change of the cluster state for which every fence is requested. Moves and splits keep it so. */
    private long fencedClusterEpoch;

    DrainProtocol(ControllerHost host, TopologyWriter writer, ReportTable reports, StatusRelay statusRelay) {
        this.host = host;
        this.writer = writer;
        this.reports = reports;
        this.statusRelay = statusRelay;
    }

    void drain(ControllerRequest.Drain request, Consumer<Response> responder) {
        writer.submit(
                request.epoch(),
                draft -> closeFences(draft, request.epoch(), request.nodeIds()),
                epoch -> awaitFences(epoch, responder),
                responder::accept);
    }

    void resume(long requestEpoch, Consumer<Response> responder) {
        resume(requestEpoch, MAX_RESUME_POLLS, ResumeCheck.NONE, responder);
    }

    private void resume(long requestEpoch, int remainingPollCount, ResumeCheck previous, Consumer<Response> responder) {
        Topology checked = host.getTopology();
        if (!checked.getCluster().isDraining()) {
            decideResume(checked, requestEpoch, List.of(), responder);
            return;
        }
        if (checked.getCluster().updatedEpoch() > requestEpoch) {
            responder.accept(TopologyWriter.toRefusal(TopologyDraft.createStaleRequestError(checked, requestEpoch)));
            return;
        }
        if (writer.isLeading() && !reports.findUnfoldedFences().isEmpty()) {
            // The epochs that fold these fences would invalidate the check.
            host.getScheduler()
                    .schedule(FOLD_POLL_NANOS, () -> resume(requestEpoch, remainingPollCount, previous, responder));
            return;
        }
        statusRelay.pollMembers(
                checked, checked.getEpoch(), statuses -> checkResume(checked, statuses, previous), check -> {
                    if (!check.blockers().isEmpty() && check.isEveryMemberCurrent() && remainingPollCount > 1) {
                        host.getScheduler()
                                .schedule(
                                        RESUME_POLL_INTERVAL_NANOS,
                                        () -> resume(requestEpoch, remainingPollCount - 1, check, responder));
                    } else {
                        decideResume(checked, requestEpoch, check.blockers(), responder);
                    }
                });
    }

    void checkDrain(long epoch, Consumer<Response> responder) {
        if (!refuseIfBehind(epoch, responder)) {
            Topology topology = host.getTopology();
            statusRelay.pollMembers(
                    topology, epoch, statuses -> createDrainReport(topology, epoch, statuses), responder);
        }
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    void awaitFences(long epoch, Consumer<Response> responder) {
        if (refuseIfBehind(epoch, responder)) {
            return;
        }
        long waitNanos = waiters.size() < MAX_WAITERS ? MAX_WAIT_NANOS : 0;
        waiters.add(new Waiter(host.getScheduler().getNanos() + waitNanos, responder));
        answerWaiters();
    }

    /** Answers the callers whose wait is over: all of them if no fence is pending or the term has ended. */
    void answerWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        TopologyDraft latest = new TopologyDraft(host.getTopology());
        long nowNanos = host.getScheduler().getNanos();
        Collection<Placement> rows = latest.getBase().getPlacements();
        boolean areAllRequested = rows.stream().noneMatch(latest::needsFenceChange);
        Set<Long> unfoldedArcIds = areAllRequested ? reports.findUnfoldedFences() : Set.of();
        Set<Long> committedArcIds = unfoldedArcIds.size() > TopologyDraft.MAX_ROWS ? unfoldedArcIds : Set.of();
        Predicate<Placement> isPending = row ->
                row.isFencePending() && !committedArcIds.contains(row.arc().id());
        boolean isFinished =
                !writer.isLeading() || (areAllRequested && rows.stream().noneMatch(isPending));
        List<Waiter> due = waiters.stream()
                .filter(waiter -> isFinished || nowNanos - waiter.deadlineNanos() >= 0)
                .toList();
        if (!due.isEmpty()) {
            waiters.removeAll(due);
            host.compute(
                    () -> getProgress(latest, isPending),
                    progress -> due.forEach(waiter -> waiter.responder().accept(progress)));
        }
    }

    /** Requests the fences that did not fit into earlier epochs. */
    void requestRemainingFences(TopologyDraft draft) {
        long clusterEpoch = draft.getBase().getCluster().updatedEpoch();
        if (fencedClusterEpoch != clusterEpoch && !requestFences(draft)) {
            fencedClusterEpoch = clusterEpoch;
        }
    }

    private boolean refuseIfBehind(long epoch, Consumer<Response> responder) {
        boolean isBehind = host.getTopology().getEpoch() < epoch;
        if (isBehind) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "node " + host.getNodeId() + " has not adopted epoch " + epoch));
        }
        return isBehind;
    }

    private ResumeCheck checkResume(Topology topology, Collection<Response.NodeStatus> statuses, ResumeCheck previous) {
        Set<Long> currentArcIds =
                new HashSet<>(previous.epoch() == topology.getEpoch() ? previous.currentArcIds() : Set.of());
        Backlog.updateCurrentArcIds(statuses, currentArcIds);
        Backlog backlog = Backlog.compute(topology, statuses, currentArcIds);
        List<Blocker> blockers = new ArrayList<>(ResumeBlockers.findNodeBlockers(topology, statuses, backlog));
        if (blockers.isEmpty() && backlog.isRebalancing()) {
            blockers.add(new Blocker(
                    host.getNodeId(), "migration backlog: the controller is still planning a change of the members"));
        }
        long currentCount = statuses.stream()
                .filter(status -> status.epoch() == topology.getEpoch())
                .count();
        return new ResumeCheck(
                blockers, currentCount == topology.getCluster().members().size(), topology.getEpoch(), currentArcIds);
    }

    private static Response createDrainReport(Topology topology, long epoch, Collection<Response.NodeStatus> statuses) {
        Set<String> currentNodeIds = statuses.stream()
                .filter(status -> status.epoch() >= epoch)
                .map(Response.NodeStatus::nodeId)
                .collect(Collectors.toSet());
        List<String> laggingNodeIds = topology.getCluster().members().stream()
                .map(Member::id)
                .filter(nodeId -> !currentNodeIds.contains(nodeId))
                .toList();
        List<String> drainedNodeIds = topology.getCluster().drainedNodeIds();
        return new ControllerResponse.DrainReport(
                drainedNodeIds, laggingNodeIds, StopSafety.check(topology, statuses, drainedNodeIds));
    }

    /** Requests fences until {@code draft} is full, and returns whether any row needed one. */
    private static boolean requestFences(TopologyDraft draft) {
        boolean isAnyNeeded = false;
        for (Placement row : draft.getBase().getPlacements()) {
            if (draft.needsFenceChange(row)) {
                isAnyNeeded = true;
                if (draft.isFull()) {
                    break;
                }
                draft.requestFence(row.arc().id(), !row.getTargetFence().isClosed());
            }
        }
        return isAnyNeeded;
    }

    private static void closeFences(TopologyDraft draft, long requestEpoch, List<String> nodeIds) {
        if (nodeIds.isEmpty()) {
            throw AdminEdits.createRefusal("nodeIds is empty; expected at least one node to drain");
        }
        nodeIds.forEach(draft.getBase()::getMember);
        if (!draft.getBase().getCluster().isDraining()
                && draft.getBase().getPlacements().stream().anyMatch(draft::needsFenceChange)) {
            // A drain opens no fence, so those of the previous drain would stay closed.
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the last resume is still opening fences");
        }
        draft.addDrainedNodes(nodeIds);
        draft.requireCurrentRequest(requestEpoch);
        supersedeIfCurrent(draft, requestEpoch);
        requestFences(draft);
    }

    /** A request without an effect still ends the abandoned ones before it. Its own delayed copies must not end later ones. */
    private static void supersedeIfCurrent(TopologyDraft draft, long requestEpoch) {
        if (draft.getBase().getCluster().updatedEpoch() <= requestEpoch) {
            draft.supersedeEarlierRequests();
        }
    }

    /** A refusal also passes through the writer: another copy may have ended the drain during the check, or be about to. */
    private void decideResume(
            Topology checked, long requestEpoch, List<Blocker> blockers, Consumer<Response> responder) {
        writer.submit(
                requestEpoch,
                draft -> {
                    if (draft.getBase().getCluster().isDraining() && !blockers.isEmpty()) {
                        throw new ArcstoreException(ErrorCode.RESUME_REFUSED, "the resume has blockers: " + blockers);
                    }
                    openFences(draft, checked.getEpoch());
                    supersedeIfCurrent(draft, requestEpoch);
                },
                epoch -> awaitFences(epoch, responder),
                errorResponse -> responder.accept(
                        errorResponse.code() == ErrorCode.RESUME_REFUSED
                                ? new ControllerResponse.ResumeRefused(
                                        blockers.isEmpty()
                                                ? List.of(new Blocker(host.getNodeId(), errorResponse.message()))
                                                : blockers)
                                : errorResponse));
    }

    private static void openFences(TopologyDraft draft, long checkedEpoch) {
        Topology topology = draft.getBase();
        if (topology.getCluster().isDraining() && topology.getEpoch() != checkedEpoch) {
            throw new ArcstoreException(
                    ErrorCode.RESUME_REFUSED,
                    "the epoch changed from " + checkedEpoch + " to " + topology.getEpoch() + " during the check");
        }
        draft.clearDrainedNodes();
        requestFences(draft);
    }

    private static ControllerResponse.FenceProgress getProgress(TopologyDraft latest, Predicate<Placement> isPending) {
        Topology topology = latest.getBase();
        int fencedArcCount = 0;
        List<Long> pendingArcIds = new ArrayList<>();
        for (Placement row : topology.getPlacements()) {
            boolean needsOperation = latest.needsFenceChange(row);
            fencedArcCount += row.getTargetFence().isClosed() != needsOperation ? 1 : 0;
            if (needsOperation || isPending.test(row)) {
                pendingArcIds.add(row.arc().id());
            }
        }
        int dataArcCount = topology.getPlacements().size() - 1;
        return new ControllerResponse.FenceProgress(
                topology.getEpoch(),
                topology.getCluster().drainedNodeIds(),
                dataArcCount,
                fencedArcCount,
                pendingArcIds);
    }

    private record ResumeCheck(
            List<Blocker> blockers, boolean isEveryMemberCurrent, long epoch, Set<Long> currentArcIds) {
        static final ResumeCheck NONE = new ResumeCheck(List.of(), false, 0, Set.of());
    }

    private record Waiter(long deadlineNanos, Consumer<Response> responder) {}
}
