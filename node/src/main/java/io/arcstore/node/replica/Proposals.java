package io.arcstore.node.replica;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commands that this replica has proposed and whose outcome somebody awaits, in log order. */
final class Proposals {
    private static final Outcome UNKNOWN =
            new Outcome.Refused(ErrorCode.OUTCOME_UNKNOWN, "the leader changed before the write committed", false);

    private final Deque<Proposal> pending = new ArrayDeque<>();

    private record Proposal(long index, long term, @Nullable Command decoded, Consumer<Outcome> callback) {}

    void add(long index, long term, @Nullable Command decoded, Consumer<Outcome> callback) {
        pending.addLast(new Proposal(index, term, decoded, callback));
    }

    /** Returns the decoded form of the next entry to be applied, if its proposer has supplied that. */
    @Nullable
    Command findDecoded(long index, long term) {
        Proposal first = pending.peekFirst();
        return first != null && first.index() == index && first.term() == term ? first.decoded() : null;
    }

    void onApplied(long index, long term, Outcome outcome) {
        while (!pending.isEmpty() && pending.getFirst().index() <= index) {
            Proposal proposal = pending.removeFirst();
            proposal.callback().accept(proposal.index() == index && proposal.term() == term ? outcome : UNKNOWN);
        }
    }

    /** Gives up on the proposals above {@code index}. They may still commit under another leader. */
    void abandonAfter(long index) {
        List<Proposal> abandoned = new ArrayList<>();
        while (!pending.isEmpty() && pending.getLast().index() > index) {
            abandoned.add(pending.removeLast());
        }
        abandoned.reversed().forEach(proposal -> proposal.callback().accept(UNKNOWN));
    }
}
