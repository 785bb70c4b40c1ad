package io.arcstore.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The voters of a group. It takes effect when it is appended to a log. During a joint change, {@code outgoing} is not
 * empty and a quorum needs a majority of the seats of both sets.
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

    /** Returns the distinct nodes of both sets, those of vacant seats included. */
    public List<String> getNodeIds() {
        return Stream.concat(voters.stream(), outgoing.stream())
                .map(Voter::nodeId)
                .distinct()
                .toList();
    }

    public boolean hasVoter(Voter voter) {
        return voters.contains(voter) || outgoing.contains(voter);
    }

    /** Returns whether the occupied seats that satisfy {@code predicate} are a majority of each set. */
    public boolean hasQuorum(Predicate<Voter> predicate) {
        return isQuorum(selectOccupiedSeats(predicate));
    }

    /** Returns the number of seats in both sets. */
    public int getSeatCount() {
        return voters.size() + outgoing.size();
    }

    /** Returns a seat by its index: those of {@code voters} come first. */
    public Voter getSeat(int index) {
        return index < voters.size() ? voters.get(index) : outgoing.get(index - voters.size());
    }

    /** Returns whether {@code seatBits}, a bit set of the indexes of occupied seats, has a majority of each set. */
    public boolean isQuorum(int seatBits) {
        return isMajority(voters, seatBits) && (outgoing.isEmpty() || isMajority(outgoing, seatBits >>> voters.size()));
    }

    /** Returns whether, in each set, every possible majority includes a seat that satisfies {@code predicate}. */
    boolean intersectsEveryQuorum(Predicate<Voter> predicate) {
        int otherSeatBits = selectOccupiedSeats(predicate.negate());
        return !isMajority(voters, otherSeatBits) && !isMajority(outgoing, otherSeatBits >>> voters.size());
    }

    /** Returns the highest index that a quorum has reached, given the index of each seat. */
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

    private int selectOccupiedSeats(Predicate<Voter> predicate) {
        int seatBits = 0;
        for (int index = 0; index < getSeatCount(); index++) {
            Voter seat = getSeat(index);
            if (!seat.isVacant() && predicate.test(seat)) {
                seatBits |= 1 << index;
            }
        }
        return seatBits;
    }

    /** Bit {@code i} of {@code seatBits} stands for element {@code i} of {@code seats}; higher bits are ignored. */
    private static boolean isMajority(List<Voter> seats, int seatBits) {
        return Integer.bitCount(seatBits & ((1 << seats.size()) - 1)) > seats.size() / 2;
    }

    private static long getMajorityIndex(List<Voter> seats, ToLongFunction<Voter> indexOfVoter) {
        long[] indexes = new long[seats.size()];
        for (int seat = 0; seat < indexes.length; seat++) {
            indexes[seat] = seats.get(seat).isVacant() ? 0 : indexOfVoter.applyAsLong(seats.get(seat));
        }
        Arrays.sort(indexes);
        return indexes[(indexes.length - 1) / 2];
    }
}
