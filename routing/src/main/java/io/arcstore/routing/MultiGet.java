package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.RequestClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Gets many documents, each by a linearizable read of its own. The reads start together, so they share their frames and system calls. */
final class MultiGet {
    /** Small results, of at most 256 KiB each, then take no more memory than a full reply. Large ones have up to 4 MiB. */
    private static final int MAX_PENDING_SMALL_READS = 64;

    private static final int MAX_PENDING_LARGE_READS = 4;
    private static final List<Subring> DOCUMENT_SUBRINGS = List.of(Subring.ofDocument(""));

    private final RouterContext context;
    private final Reader reader;
    private final PartialResultBudget.Account account;
    private final List<ReadPlan> plans = new ArrayList<>();
    private final List<Optional<Document>> results;
    private final Consumer<List<Optional<Document>>> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private long deadlineNanos;
    private int startedCount;
    private int completedCount;
    private boolean hasFailed;

    /** Starts the read of one root. */
    interface Reader {
        void startRead(
                ReadPlan plan, long timeoutNanos, Consumer<Page> onSuccess, Consumer<ArcstoreException> onFailure);
    }

    /** Throws an {@link ArcstoreException} if any of {@code coordinates} is invalid. */
    MultiGet(
            RouterContext context,
            Reader reader,
            PartialResultBudget budget,
            List<String> coordinates,
            Consumer<List<Optional<Document>>> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        WritePlan.requireAtMost(coordinates.size(), Limits.MAX_GET_COORDINATES, "the get", "coordinates");
        RootDepths rootDepths = context.table().getTopology().getSettings().rootDepths();
        for (String coordinate : coordinates) {
            plans.add(ReadPlan.compile(Coordinate.parse(coordinate), DOCUMENT_SUBRINGS, rootDepths));
        }
        this.context = context;
        this.reader = reader;
        this.account = budget.openAccount();
        this.results = new ArrayList<>(Collections.nCopies(plans.size(), Optional.empty()));
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    void start(long timeoutNanos) {
        deadlineNanos = context.dispatcher().getNanos() + timeoutNanos;
        startReads();
    }

    private void startReads() {
        if (completedCount == plans.size()) {
            account.releaseBytes();
            onSuccess.accept(Collections.unmodifiableList(results));
            return;
        }
        int maxPendingCount =
                context.requestClass() == RequestClass.LARGE ? MAX_PENDING_LARGE_READS : MAX_PENDING_SMALL_READS;
        long timeoutNanos = Math.max(0, deadlineNanos - context.dispatcher().getNanos());
        while (!hasFailed && startedCount < plans.size() && startedCount - completedCount < maxPendingCount) {
            int index = startedCount++;
            reader.startRead(plans.get(index), timeoutNanos, page -> addResult(index, page), this::failCall);
        }
    }

    private void addResult(int index, Page page) {
        if (hasFailed) {
            return;
        }
        for (Document document : page.subrings().get(0).documents()) {
            results.set(index, Optional.of(document));
            account.addBytes(document.getJson().length);
        }
        completedCount++;
        if (account.getBytes() > Limits.MAX_REPLY_BYTES) {
            failCall(new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the documents of the coordinates have more than " + Limits.MAX_REPLY_BYTES
                            + " bytes; get fewer at once"));
        } else if (account.isExceeded() && completedCount < plans.size()) {
            failCall(new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the large multi-gets in progress exceed their share of the heap; retry later"));
        } else {
            startReads();
        }
    }

    private void failCall(ArcstoreException failure) {
        if (!hasFailed) {
            hasFailed = true;
            account.releaseBytes();
            onFailure.accept(failure);
        }
    }
}
