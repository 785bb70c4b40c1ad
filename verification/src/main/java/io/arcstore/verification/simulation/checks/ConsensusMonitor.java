package io.arcstore.verification.simulation.checks;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** Checks on the wire that a term has one leader, and that all leaders agree on every committed entry. */
final class ConsensusMonitor {
    private record ArcTerm(long arcId, long term) {}

    private record LogIndex(long arcId, long index) {}

    private final Map<ArcTerm, String> leaders = new HashMap<>();
    private final Map<LogIndex, Long> committedTerms = new HashMap<>();

    private long messageCount;

    long getMessageCount() {
        return messageCount;
    }

    void forgetCommittedEntries(LongPredicate isDamaged) {
        committedTerms.keySet().removeIf(index -> isDamaged.test(index.arcId()));
    }

    void observeMessage(Envelope envelope) {
        messageCount += envelope.message() instanceof PeerMessage.Consensus ? 1 : 0;
        if (!(envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append))) {
            return;
        }
        String leaderId = leaders.putIfAbsent(new ArcTerm(arcId, append.term()), envelope.senderId());
        if (leaderId != null && !leaderId.equals(envelope.senderId())) {
            throw new AssertionError("both " + leaderId + " and " + envelope.senderId() + " led term " + append.term()
                    + " of arc " + arcId);
        }
        for (int offset = 0;
                offset <= append.entries().size() && append.previousIndex() + offset <= append.commitIndex();
                offset++) {
            long term = offset == 0
                    ? append.previousTerm()
                    : append.entries().get(offset - 1).term();
            LogIndex index = new LogIndex(arcId, append.previousIndex() + offset);
            Long committedTerm = committedTerms.putIfAbsent(index, term);
            if (committedTerm != null && committedTerm != term) {
                throw new AssertionError(index + " was committed with term " + committedTerm + ", and by "
                        + envelope.senderId() + " with term " + term);
            }
        }
    }
}
