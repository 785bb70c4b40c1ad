package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanFilter;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One page of the query of a global index. Each round reads candidates from the arc of the values, then gets their documents, and keeps those
 * that have the values. The rows of one value sort by coordinate, so a token with prefixes reads only its own.
 */
final class GlobalLookup {
    private static final int MAX_ROUND_COUNT = 32;

    private static final int ROUNDS_UNTIL_ABSENT = 3;

    /** A page takes no further round beyond this size. */
    private static final int STOP_BYTES = 1 << 20;

    /** This many of the largest documents fit a multi-get beside {@link #STOP_BYTES}. */
    private static final int MIN_BATCH_SIZE = 3;

    private final Services services;
    private final IndexQuery query;
    private final CompiledIndex index;
    private final IndexScope scope;
    private final byte[] values;
    private final ScanFilter filter;

    /** The entry positions that the token may read, and that the query has not passed. */
    private final IntervalSet remaining = new IntervalSet();

    private final List<Document> documents = new ArrayList<>();
    private final Set<String> nodes = new LinkedHashSet<>();
    private int matchCount;
    private long byteCount;
    private int roundCount;
    private int batchSize = Limits.MAX_GET_COORDINATES;

    /** The stamp of the unique row whose candidates all lacked the values. */
    private long missedStamp;

    private int missedRoundCount;

    /** What the look-up uses of its call. */
    record Services(
            RouterContext context,
            IndexReader.PlanReader reader,
            PartialResultBudget budget,
            LongSupplier remainingNanos,
            Consumer<QueryPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {}

    /** Throws INVALID_REQUEST, with the name of the component, unless {@code query} is valid for {@code index}. */
    GlobalLookup(Services services, IndexQuery query, Index index, RootDepths rootDepths) {
        checkComponents(query, index);
        this.services = services;
        this.query = query;
        this.index = new CompiledIndex(index.id(), index.definition());
        this.values = QueryPlan.encodeEquals(query);
        this.scope = new IndexScope(
                index.id(), index.readyEpoch(), index.definition(), GlobalEntry.getOwner(index.id(), values), false);
        this.filter =
                Scan.ofInterval(Interval.ALL).withSelection(query.selection()).createFilter();
        if (query.token().prefixes().isEmpty()) {
            remaining.add(Interval.ofSubtree(scope.createPosition(values)));
        }
        query.token()
                .prefixes()
                .forEach(prefix ->
                        remaining.add(Interval.ofSubtree(getEntryPosition(PositionCodec.encode(prefix, rootDepths)))));
        if (query.cursor() != null) {
            passEntriesBefore(scope.createPosition(CursorCodec.decode(
                    CursorCodec.Kind.ASCENDING,
                    scope.subtree(),
                    query.cursor(),
                    1,
                    Position.MAX_BYTES + Limits.MAX_INDEX_KEY_BYTES)));
        }
    }

    void startRound() {
        List<Interval> intervals = remaining.toList();
        if (intervals.isEmpty()
                || matchCount >= query.limit()
                || byteCount >= STOP_BYTES
                || roundCount++ == MAX_ROUND_COUNT) {
            sendPage(intervals.isEmpty() ? null : intervals.get(0).start());
            return;
        }
        Interval interval = isUnique() ? Interval.ofDocument(scope.createPosition(values)) : intervals.get(0);
        Scan scan = Scan.ofInterval(interval)
                .withLimit(Math.min(batchSize, query.limit() - matchCount))
                .withIndex(scope);
        readPlan(
                new ReadPlan(scope.subtree(), scope.subtree(), List.of(), List.of(scan)),
                services.remainingNanos().getAsLong(),
                (epoch, contactedNodes, results) -> getCandidates(scan, results.get(0)),
                services.onFailure());
    }

    private static void checkComponents(IndexQuery query, Index index) {
        String subject = "the global index '" + query.index() + "'";
        int fieldCount = index.definition().fields().size();
        if (query.root() != null) {
            throw QueryPlan.createRefusal("root has no effect on " + subject + "; remove it");
        } else if (query.afterJson() != null || query.beforeJson() != null || query.isDescending()) {
            throw QueryPlan.createRefusal("after, before and order have no effect on " + subject + "; remove them");
        } else if (query.equalsJson().size() != fieldCount) {
            throw QueryPlan.createRefusal("equals has " + query.equalsJson().size() + " values; expected " + fieldCount
                    + ", all fields of " + subject);
        }
    }

    private void getCandidates(Scan scan, ScanResult result) {
        List<StoredDocument> candidates = result.documents().stream()
                .filter(candidate -> remaining.findContaining(getEntryPosition(candidate.position())) != null)
                .limit(isUnique() ? Limits.MAX_GET_COORDINATES : scan.limit())
                .toList();
        boolean hasMore =
                result.hasMore() || candidates.size() < result.documents().size();
        Consumer<List<Optional<Document>>> onDocuments = found -> {
            found.forEach(document -> document.ifPresent(this::addIfMatching));
            if (isUnique()) {
                endUniqueRound(candidates);
            } else {
                passEntriesBefore(
                        hasMore
                                ? getEntryPosition(candidates
                                                .get(candidates.size() - 1)
                                                .position())
                                        .getSuccessor()
                                : scan.interval().end());
                startRound();
            }
        };
        MultiGet.Reader reader = (plan, timeoutNanos, onPage, onFailure) -> readPlan(
                plan,
                timeoutNanos,
                (epoch, contactedNodes, results) ->
                        onPage.accept(new Page(epoch, contactedNodes, plan.createResults(results))),
                onFailure);
        List<String> paths = candidates.stream()
                .map(candidate -> PositionCodec.decodePath(candidate.position()))
                .toList();
        new MultiGet(services.context(), reader, services.budget(), paths, onDocuments, this::onGetFailed)
                .start(services.remainingNanos().getAsLong());
    }

    /**
     * The values can pass to another document between the gets of a round. That needs a claim, which changes the stamp, but the claim can
     * precede the first round. So the second round proves their absence, once a third has read the same stamp after it.
     */
    private void endUniqueRound(List<StoredDocument> candidates) {
        if (matchCount > 0 || candidates.isEmpty()) {
            sendPage(null);
            return;
        }
        missedRoundCount = candidates.get(0).version() == missedStamp ? missedRoundCount + 1 : 1;
        missedStamp = candidates.get(0).version();
        if (isAbsenceProved()) {
            sendPage(null);
        } else {
            startRound();
        }
    }

    private boolean isAbsenceProved() {
        return missedRoundCount == ROUNDS_UNTIL_ABSENT;
    }

    private void addIfMatching(Document document) {
        StoredDocument selected =
                Arrays.equals(index.findValues(document.getJson()), values) ? filter.apply(document.stored()) : null;
        if (selected != null && !(isUnique() && matchCount > 0)) {
            matchCount++;
            if (!query.countsDocuments()) {
                documents.add(new Document(selected));
                byteCount += selected.getByteCount();
            }
        }
    }

    /** A client repeats a small call on a connection for large ones. */
    private void onGetFailed(ArcstoreException failure) {
        if (failure.getCode() == ErrorCode.TOO_LARGE
                && batchSize > MIN_BATCH_SIZE
                && services.context().requestClass() != RequestClass.SMALL) {
            batchSize = MIN_BATCH_SIZE;
            startRound();
        } else {
            services.onFailure().accept(failure);
        }
    }

    private void readPlan(
            ReadPlan plan,
            long timeoutNanos,
            ReadPlan.ResultConsumer onResults,
            Consumer<ArcstoreException> onFailure) {
        ReadPlan.ResultConsumer recorder = (epoch, contactedNodes, results) -> {
            nodes.addAll(contactedNodes);
            onResults.accept(epoch, contactedNodes, results);
        };
        services.reader().readPlan(plan, timeoutNanos, recorder, onFailure);
    }

    private void sendPage(@Nullable Position next) {
        String cursor = next == null
                ? null
                : CursorCodec.encode(CursorCodec.Kind.ASCENDING, scope.subtree(), scope.getSuffix(next));
        services.onSuccess()
                .accept(new QueryPage(
                        documents,
                        cursor,
                        query.countsDocuments() ? (Long) (long) matchCount : null,
                        List.copyOf(nodes)));
    }

    private void passEntriesBefore(Position boundary) {
        remaining.remove(new Interval(scope.subtree(), boundary));
    }

    private Position getEntryPosition(Position document) {
        return scope.createPosition(GlobalEntry.encodeSuffix(values, document));
    }

    private boolean isUnique() {
        return scope.definition().isUnique();
    }
}
