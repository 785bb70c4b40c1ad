package io.arcstore.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The voters of a group. It takes effect when it is appended to a log. During a joint change, {@code outgoing} is not
 * empty and a quorum needs a majority of the voters of both sets.
 *
 * @param epoch the placement epoch that chose the nodes of {@code voters}
 */
public record Membership(long epoch, List<Voter> voters, List<Voter> outgoing) {
    public static Membership createInitial(long epoch, List<String> nodeIds) {
        return new Membership(
                epoch,
                nodeIds.stream()
                        .map(nodeId -> new Voter(nodeId, Voter.UNCLAIMED))
                        .toList(),
                List.of());
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    /** Returns the distinct nodes of both sets, those of demoted voters included. */
    public List<String> getNodeIds() {
        return Stream.concat(voters.stream(), outgoing.stream())
                .map(Voter::nodeId)
                .distinct()
                .toList();
    }

    /** Returns whether {@link #getNodeIds} contains {@code nodeId}, without building that list. */
    boolean hasNode(String nodeId) {
        for (int index = 0; index < getVoterCount(); index++) {
            if (getVoter(index).nodeId().equals(nodeId)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasVoter(Voter voter) {
        return voters.contains(voter) || outgoing.contains(voter);
    }

    /** Returns whether the active voters that satisfy {@code predicate} are a majority of each set. */
    public boolean hasQuorum(Predicate<Voter> predicate) {
        return isQuorum(selectActiveVoters(predicate));
    }

    /** Returns the number of voters in both sets. */
    public int getVoterCount() {
        return voters.size() + outgoing.size();
    }

    /** Returns a voter by its index: those of {@code voters} come first. */
    public Voter getVoter(int index) {
        return index < voters.size() ? voters.get(index) : outgoing.get(index - voters.size());
    }

    /** Returns whether {@code voterBits}, a bit set of the indexes of active voters, has a majority of each set. */
    public boolean isQuorum(int voterBits) {
        return isMajority(voters, voterBits)
                && (outgoing.isEmpty() || isMajority(outgoing, voterBits >>> voters.size()));
    }

    /** Returns whether, in each set, every possible majority includes a voter that satisfies {@code predicate}. */
    boolean intersectsEveryQuorum(Predicate<Voter> predicate) {
        int otherVoterBits = selectActiveVoters(predicate.negate());
        return !isMajority(voters, otherVoterBits) && !isMajority(outgoing, otherVoterBits >>> voters.size());
    }

    /** Returns the highest index that a quorum has reached, given the index of each voter. */
    long getQuorumIndex(ToLongFunction<Voter> indexOfVoter) {
        long index = getMajorityIndex(voters, indexOfVoter);
        return outgoing.isEmpty() ? index : Math.min(index, getMajorityIndex(outgoing, indexOfVoter));
    }

    Membership mapVoters(UnaryOperator<Voter> mapper) {
        return new Membership(
                epoch,
                voters.stream().map(mapper).toList(),
                outgoing.stream().map(mapper).toList());
    }

    private int selectActiveVoters(Predicate<Voter> predicate) {
        int voterBits = 0;
        for (int index = 0; index < getVoterCount(); index++) {
            Voter voter = getVoter(index);
            if (!voter.isDemoted() && predicate.test(voter)) {
                voterBits |= 1 << index;
            }
        }
        return voterBits;
    }

    /** Bit {@code i} of {@code voterBits} stands for element {@code i} of {@code voterSet}; higher bits are ignored. */
    private static boolean isMajority(List<Voter> voterSet, int voterBits) {
        return Integer.bitCount(voterBits & ((1 << voterSet.size()) - 1)) > voterSet.size() / 2;
    }

    private static long getMajorityIndex(List<Voter> voterSet, ToLongFunction<Voter> indexOfVoter) {
        long[] indexes = new long[voterSet.size()];
        for (int voter = 0; voter < indexes.length; voter++) {
            indexes[voter] = voterSet.get(voter).isDemoted() ? 0 : indexOfVoter.applyAsLong(voterSet.get(voter));
        }
        Arrays.sort(indexes);
        return indexes[(indexes.length - 1) / 2];
    }
}
