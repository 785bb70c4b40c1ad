package io.arcstore.node.transaction;

import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.PartAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An unanswered {@link PrepareStep} that needs a worker thread. It prevents two kinds of work that would delay the next attempt until that
 * fails too. See journal/maximum-load-on-a-busy-machine.md.
 *
 * <ul>
 *   <li>The decider repeats a prepare whose vote is late. A repetition gets the same response, without an evaluation.
 *   <li>The decider aborts only the intents that it knows. So a large part, or one of many, asks whether its attempt has ended,
 *       and then stores none.
 * </ul>
 */
final class ExpensivePrepare {
    private static final long MIN_QUERYING_BYTES = 1 << 20;
    private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A query needs the id of an intent only to find it in a commit row. No attempt commits without this part's vote. */
    private static final long NO_INTENT_ID = 0;

    private final LeaderTransactions transactions;
    private final Id id;
    private final PartAddress decider;
    private final List<Consumer<Response>> repetitions = new ArrayList<>(0);
    private boolean isQuerying;
    private boolean isAborted;

    record Id(long attemptId, PartAddress address) {
        static Id of(CommitRequest.Prepare prepare) {
            return new Id(prepare.attempt().id(), prepare.address());
        }
    }

    private ExpensivePrepare(LeaderTransactions transactions, CommitRequest.Prepare prepare) {
        this.transactions = transactions;
        this.id = Id.of(prepare);
        this.decider = PartAddress.ofPosition(prepare.attempt().decider());
    }

    /** {@code prepare} reads at least {@code byteCount} bytes. */
    static ExpensivePrepare register(LeaderTransactions transactions, CommitRequest.Prepare prepare, long byteCount) {
        ExpensivePrepare started = new ExpensivePrepare(transactions, prepare);
        transactions.expensivePrepares.putIfAbsent(started.id, started);
        started.isQuerying = byteCount >= MIN_QUERYING_BYTES || prepare.widePartCount() > 0;
        started.queryDecider();
        return started;
    }

    static @Nullable ExpensivePrepare findRunning(LeaderTransactions transactions, CommitRequest.Prepare prepare) {
        return transactions.expensivePrepares.isEmpty() ? null : transactions.expensivePrepares.get(Id.of(prepare));
    }

    void addRepetition(Consumer<Response> responder) {
        repetitions.add(responder);
    }

    /** Returns whether the decider has confirmed that it no longer needs the vote. */
    boolean isAborted() {
        return isAborted;
    }

    void stopQueries() {
        isQuerying = false;
    }

    void complete(Response response) {
        stopQueries();
        transactions.expensivePrepares.remove(id, this);
        repetitions.forEach(responder -> responder.accept(response));
        repetitions.clear();
    }

    private void queryDecider() {
        if (!isQuerying) {
            return;
        }
        transactions.services.callPart(
                decider,
                arcId -> new CommitRequest.QueryIntent(arcId, decider, id.attemptId(), NO_INTENT_ID),
                response -> {
                    isAborted = response instanceof CommitResponse.IntentStatus status && status.isAborted();
                    if (!isAborted) {
                        transactions.services.scheduler().schedule(QUERY_INTERVAL_NANOS, this::queryDecider);
                    }
                });
    }
}
