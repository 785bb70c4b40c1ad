package io.arcstore.verification.history;

import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.Selection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A subring with a selection.
 *
 * @param predicate selects only the documents for which it holds
 * @param member the only member that each document keeps, or null for whole documents
 * @param index null unless it is the query of an index
 */
public record FilteredQuery(
        SubringQuery subring,
        Mutation.@Nullable Predicate predicate,
        @Nullable String member,
        boolean countsDocuments,
        @Nullable IndexOrder index) {

    public FilteredQuery(
            SubringQuery subring,
            Mutation.@Nullable Predicate predicate,
            @Nullable String member,
            boolean countsDocuments) {
        this(subring, predicate, member, countsDocuments, null);
    }

    /**
     * The answer to {@code query}.
     *
     * @param count that of a query that counts, and otherwise the number of {@code documents}
     */
    public record Result(FilteredQuery query, List<ObservedDocument> documents, long count, boolean hasCursor) {}

    /** Draws a selection for documents whose integer {@code member} is below {@code maxValue}. */
    public static FilteredQuery draw(SubringQuery subring, String member, int maxValue, RandomGenerator random) {
        FieldPredicate.Operator[] operators = FieldPredicate.Operator.values();
        Mutation.Predicate predicate = random.nextInt(5) == 0
                ? null
                : new Mutation.Predicate(member, operators[random.nextInt(operators.length)], random.nextInt(maxValue));
        int output = random.nextInt(3);
        return new FilteredQuery(subring, predicate, output == 0 ? member : null, output == 1);
    }

    FilteredQuery withSubring(SubringQuery newSubring) {
        return new FilteredQuery(newSubring, predicate, member, countsDocuments, index);
    }

    public FilteredQuery withIndex(IndexOrder newIndex) {
        return new FilteredQuery(subring, predicate, member, countsDocuments, newIndex);
    }

    /** Returns what the query of an index selects from {@code documents}, which are in coordinate order, without its limit and projection. */
    public List<ObservedDocument> selectDocuments(List<ObservedDocument> documents) {
        String prefix = subring.coordinate() + "/";
        return sortByIndex(
                documents.stream()
                        .filter(document -> document.coordinate().startsWith(prefix)
                                ? document.coordinate()
                                                .substring(prefix.length())
                                                .split("/", -1)
                                                .length
                                        <= subring.depth()
                                : includesOwnDocument() && document.coordinate().equals(subring.coordinate()))
                        .filter(document -> selectsValue(DocumentValues.parseValue(document.value()))),
                document -> DocumentValues.parseValue(document.value()));
    }

    boolean includesOwnDocument() {
        return index == null || index.includesOwnDocument();
    }

    /** Returns the selected {@code items}, which are in coordinate order, in the order of the query of an index. */
    <T> List<T> sortByIndex(Stream<T> items, Function<T, JsonNode> valueGetter) {
        List<T> sorted = items.sorted(Comparator.comparing(valueGetter, Objects.requireNonNull(index)::compareValues))
                .toList();
        return subring.descending() ? sorted.reversed() : sorted;
    }

    /** Returns the same selection as a client sends it. */
    Selection toSelection() {
        return Selection.ALL
                .withWhere(predicate == null ? List.of() : List.of(ClientOperations.convertPredicate(predicate)))
                .withFields(member == null ? null : List.of("/" + member))
                .withOutput(countsDocuments ? Selection.Output.COUNT : Selection.Output.DOCUMENTS);
    }

    boolean selectsValue(JsonNode value) {
        return (predicate == null || DocumentValues.matchesPredicate(value, predicate))
                && (index == null || index.selectsValue(value));
    }

    JsonNode projectValue(JsonNode value) {
        return member == null ? value : value.deepCopy().asObject().retain(member);
    }
}
