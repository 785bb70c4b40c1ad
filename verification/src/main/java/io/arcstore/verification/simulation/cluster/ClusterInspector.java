package io.arcstore.verification.simulation.cluster;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftNode;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the memory of the running nodes, without messages and without changing them. */
public final class ClusterInspector {
    private final Map<String, SimulatedNode> nodes;
    private Topology newestTopology;

    ClusterInspector(Map<String, SimulatedNode> nodes, Topology initialTopology) {
        this.nodes = nodes;
        this.newestTopology = initialTopology;
    }

    /** Returns the topology of a node, or null if it is stopped or has none. */
    public @Nullable Topology findTopology(String nodeId) {
        Node node = findNode(nodeId);
        return node == null ? null : node.getTopology();
    }

    public List<ArcReplica> listReplicas(String nodeId) {
        Node node = findNode(nodeId);
        return node == null ? List.of() : node.getReplicas().getAll();
    }

    public @Nullable ArcReplica findReplica(String nodeId, long arcId) {
        Node node = findNode(nodeId);
        return node == null ? null : node.getReplicas().find(arcId);
    }

    /** The node must have a replica with a state. */
    public ArcStateMachine getMachine(String nodeId, long arcId) {
        return Objects.requireNonNull(
                Objects.requireNonNull(findReplica(nodeId, arcId)).findMachine());
    }

    /** Returns the running node that has committed as leader of the arc in the highest term, or null. */
    public @Nullable String findLeader(long arcId) {
        String leaderId = null;
        long highestTerm = 0;
        for (String nodeId : nodes.keySet()) {
            ArcReplica replica = findReplica(nodeId, arcId);
            if (replica != null
                    && replica.getRaft().isEstablishedLeader()
                    && replica.getRaft().getTerm() > highestTerm) {
                leaderId = nodeId;
                highestTerm = replica.getRaft().getTerm();
            }
        }
        return leaderId;
    }

    public Position getPosition(String coordinate) {
        return PositionCodec.encode(
                Coordinate.parse(coordinate), newestTopology.getSettings().rootDepths());
    }

    /** Returns the arc that holds {@code coordinate} in the newest topology. */
    public Arc getArc(String coordinate) {
        return Objects.requireNonNull(getTopology().getArcIndex().findContaining(getPosition(coordinate)));
    }

    /**
     * Returns why the cluster is not healthy, or null. In a healthy cluster every member runs on the newest epoch and
     * holds only its own replicas, no placement operation or transaction is pending, and every arc has a leader and all of its voters.
     */
    public @Nullable String findProblem() {
        Topology topology = getTopology();
        for (Placement placement : topology.getPlacements()) {
            String problem = findArcProblem(placement);
            if (problem != null) {
                return "arc " + placement.arc().id() + " " + problem;
            }
        }
        for (Member member : topology.getCluster().members()) {
            if (member.isLeaving() || !isRecovered(member.id(), topology)) {
                return member.id() + (member.isLeaving() ? " is still leaving" : " differs from the newest topology");
            }
        }
        return topology.getCluster().isRebalancing() ? "the cluster is still rebalancing" : null;
    }

    /** Returns whether a node runs on the newest epoch with exactly its own replicas, each a committed voter. */
    public boolean isRecovered(String nodeId) {
        return isRecovered(nodeId, getTopology());
    }

    /** Describes the topology and every replica, for a failure message. */
    public String describeCluster() {
        Topology topology = getTopology();
        StringBuilder text = new StringBuilder("epoch " + topology.getEpoch() + " " + topology.getCluster());
        topology.getPlacements().forEach(placement -> text.append("\n  ").append(placement));
        nodes.forEach((nodeId, node) -> {
            Topology known = findTopology(nodeId);
            text.append('\n')
                    .append(nodeId)
                    .append(node.isRunning() ? " on epoch " + (known == null ? 0 : known.getEpoch()) : " is stopped");
            listReplicas(nodeId).forEach(replica -> text.append("\n  ").append(describeReplica(replica)));
        });
        return text.toString();
    }

    Topology getTopology() {
        for (String nodeId : nodes.keySet()) {
            Topology topology = findTopology(nodeId);
            if (topology != null && topology.getEpoch() > newestTopology.getEpoch()) {
                newestTopology = topology;
            }
        }
        return newestTopology;
    }

    private boolean isRecovered(String nodeId, Topology topology) {
        Topology known = findTopology(nodeId);
        if (known == null || known.getEpoch() != topology.getEpoch()) {
            return false;
        }
        List<Arc> owned = topology.getPlacements().stream()
                .filter(placement -> placement.getInvolvedNodes().contains(nodeId))
                .map(Placement::arc)
                .toList();
        return owned.size() == listReplicas(nodeId).size()
                && owned.stream().allMatch(arc -> isCommittedVoter(nodeId, arc));
    }

    private boolean isCommittedVoter(String nodeId, Arc arc) {
        ArcReplica replica = findReplica(nodeId, arc.id());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return replica != null
                && machine != null
                && machine.getArc().equals(arc)
                && !machine.getMembership().isJoint()
                && machine.getMembership().hasVoter(replica.getRaft().getSelf());
    }

    private @Nullable String findArcProblem(Placement placement) {
        Arc arc = placement.arc();
        ArcReplica leader = placement.getInvolvedNodes().stream()
                .map(nodeId -> findReplica(nodeId, arc.id()))
                .filter(replica -> replica != null && replica.getRaft().isEstablishedLeader())
                .findFirst()
                .orElse(null);
        if (leader == null) {
            return "has no leader";
        }
        if (placement.isChanging() || placement.isFencePending()) {
            return "has a pending placement operation";
        }
        if (!leader.getRaft().getLiveVoters().containsAll(arc.owners())) {
            return "lacks a voter";
        }
        return Objects.requireNonNull(leader.findMachine()).getTransactions().isOpen()
                ? "has an open transaction"
                : null;
    }

    private @Nullable Node findNode(String nodeId) {
        SimulatedNode node = nodes.get(nodeId);
        return node != null && node.isRunning() ? node.getProcess().getEndpoint() : null;
    }

    private static String describeReplica(ArcReplica replica) {
        RaftNode raft = replica.getRaft();
        RaftLog log = raft.getLog();
        ArcStateMachine machine = replica.findMachine();
        String state = machine != null
                ? "applied " + machine.getAppliedIndex() + " revision "
                        + machine.getArc().revision() + " " + replica.getIntegrity()
                        + (machine.getDamage().isSuspended() ? " suspended" : "")
                        + (machine.getTransactions().isOpen() ? " " + machine.getTransactions() : "")
                : "no state";
        return "arc %d %s term %d leader %s log (%d, %d] last term %d commit %d %s %s"
                .formatted(
                        replica.getArcId(),
                        raft.getSelf(),
                        raft.getTerm(),
                        raft.getLeaderId(),
                        log.getBaseIndex(),
                        log.getLastIndex(),
                        log.getLastTerm(),
                        log.getCommitIndex(),
                        state,
                        log.getMembership());
    }
}
