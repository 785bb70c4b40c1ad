package io.arcstore.verification.history;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A filtered read, which holds in a state if that yields its results. Its observations have no values, which may be projected. */
record FilteredReadStep(Operation.FilteredRead source, List<Observation> observations, DocumentIndex index)
        implements Step {
    static FilteredReadStep compileRead(Operation.FilteredRead read, DocumentIndex index) {
        return new FilteredReadStep(
                read,
                read.results().stream()
                        .flatMap(result -> result.documents().stream())
                        .map(document -> new Observation(index.getId(document.coordinate()), document.version(), null))
                        .toList(),
                index);
    }

    /** Returns the first result that {@code state} does not yield, or null. */
    FilteredQuery.@Nullable Result findContradictedResult(RootState state) {
        return source.results().stream()
                .filter(result -> !yieldsResult(state, result))
                .findFirst()
                .orElse(null);
    }

    /** Returns the ids of all documents that {@code query} selects in {@code state}, in order and without its limit. */
    List<Integer> selectIds(RootState state, FilteredQuery query) {
        List<Integer> ids = IntStream.concat(
                        IntStream.of(index.getId(query.subring().coordinate()))
                                .filter(_ -> query.includesOwnDocument()),
                        IntStream.of(index.findDescendants(query.subring())))
                .filter(id -> {
                    JsonNode value = state.getDocument(id).value();
                    return value != null && query.selectsValue(value);
                })
                .boxed()
                .toList();
        return query.index() == null
                ? ids
                : query.sortByIndex(
                        ids.stream().sorted(),
                        id -> Objects.requireNonNull(state.getDocument(id).value()));
    }

    /** With a cursor a result may end anywhere before its limit, because of the work limit. Without, it has every match. */
    private boolean yieldsResult(RootState state, FilteredQuery.Result result) {
        FilteredQuery query = result.query();
        List<Integer> ids = selectIds(state, query);
        long ownCount = query.index() == null
                        && ids.contains(index.getId(query.subring().coordinate()))
                ? 1
                : 0;
        if (result.count() > Math.min(ids.size(), ownCount + query.subring().limit())
                || (!result.hasCursor() && result.count() < ids.size())
                || result.documents().size() != (query.countsDocuments() ? 0 : result.count())) {
            return false;
        }
        for (int resultIndex = 0; resultIndex < result.documents().size(); resultIndex++) {
            ObservedDocument observed = result.documents().get(resultIndex);
            RootState.Document document = state.getDocument(ids.get(resultIndex));
            if (!observed.coordinate().equals(index.getCoordinate(ids.get(resultIndex)))
                    || !document.hasVersion(observed.version())
                    || !query.projectValue(Objects.requireNonNull(document.value()))
                            .equals(DocumentValues.parseValue(observed.value()))) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        return source.toString();
    }
}
