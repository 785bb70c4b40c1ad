package io.arcstore.server.health;

import io.arcstore.model.Arc;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The state of one arc. The nodes answer at different times, so during a handover none may report itself as the leader, and
 * during a move the old owners may report their removal and the new ones not yet their admission. Each replica is therefore judged
 * in its own membership, and the best view holds.
 *
 * @param voterCount the working voters that are connected to each other
 * @param copyCount those of them that have all documents
 */
record ArcAssessment(int ownerCount, int voterCount, int copyCount, boolean hasLeader) {
    /** One replica on a working node. */
    record Report(Response.NodeStatus node, ReplicaStatus replica) {
        boolean isLeading() {
            return !replica.liveVoters().isEmpty();
        }
    }

    /** {@code workingNodeIds} have answered, make progress and serve documents. */
    static ArcAssessment compute(Arc placed, boolean isMoving, List<Report> reports, Set<String> workingNodeIds) {
        boolean hasLeadingReport = reports.stream().anyMatch(Report::isLeading);
        ArcAssessment best = new ArcAssessment(placed.owners().size(), 0, 0, false);
        for (Report observer : reports) {
            if (hasLeadingReport && !observer.isLeading()) {
                continue;
            }
            List<String> owners = observer.replica.arc().owners();
            List<String> connectedOwners = owners.stream()
                    .filter(owner -> workingNodeIds.contains(owner) && isVoter(observer, owner, isMoving, reports))
                    .toList();
            // These can be ahead of the owners, and lack each follower until it has acknowledged a new leader or
            // membership.
            List<String> liveVoters = observer.replica.liveVoters().stream()
                    .filter(workingNodeIds::contains)
                    .toList();
            List<String> voters = liveVoters.size() >= connectedOwners.size() ? liveVoters : connectedOwners;
            int copyCount = (int) voters.stream()
                    .filter(voter -> !observer.replica.snapshotReceiverIds().contains(voter)
                            && !hasReplica(reports, voter, ReplicaStatus::isDamaged))
                    .count();
            boolean hasLeader = best.hasLeader || observer.replica.leader() != null;
            best = voters.size() > best.voterCount || (voters.size() == best.voterCount && copyCount > best.copyCount)
                    ? new ArcAssessment(owners.size(), voters.size(), copyCount, hasLeader)
                    : new ArcAssessment(best.ownerCount, best.voterCount, best.copyCount, hasLeader);
        }
        return best;
    }

    boolean hasMajority() {
        return 2 * voterCount > ownerCount;
    }

    private static boolean isVoter(Report observer, String owner, boolean isMoving, List<Report> reports) {
        return !observer.node.unreachablePeerIds().contains(owner)
                && ((isMoving && observer.replica.leader() != null)
                        || hasReplica(reports, owner, ReplicaStatus::isVoter));
    }

    private static boolean hasReplica(List<Report> reports, String nodeId, Predicate<ReplicaStatus> condition) {
        return reports.stream()
                .anyMatch(report -> report.node.nodeId().equals(nodeId) && condition.test(report.replica));
    }
}
