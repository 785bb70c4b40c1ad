package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A sequential store that shares no state or ordering code with the checker. Segments are short and ASCII. */
final class ReferenceStore {
    private TreeMap<String, ObservedDocument> documents = new TreeMap<>();

    ReferenceStore copyStore() {
        ReferenceStore copy = new ReferenceStore();
        copy.documents = documents;
        return copy;
    }

    /** Applies the batch if none of its entries fails, and returns the failures in order. */
    List<Outcome> applyBatch(List<Mutation> mutations, long version) {
        TreeMap<String, ObservedDocument> next = new TreeMap<>(documents);
        List<Outcome> failures = new ArrayList<>();
        Set<String> writtenKeys = new HashSet<>();
        for (Mutation mutation : mutations) {
            String key = createSortKey(mutation.coordinate());
            ObservedDocument old = next.get(key);
            int failureCount = failures.size();
            if ((mutation.ifAbsent() && old != null)
                    || (mutation.ifVersion() != 0
                            && (old == null || writtenKeys.contains(key) || old.version() != mutation.ifVersion()))) {
                failures.add(Outcome.CONDITION_FAILED);
            }
            if (mutation.kind() == Mutation.Kind.PATCH && old == null) {
                failures.add(Outcome.NOT_FOUND);
            }
            if (failures.size() > failureCount) {
                continue;
            }
            if (mutation.value() != null) {
                writtenKeys.add(key);
            }
            switch (mutation.kind()) {
                case PUT -> next.put(key, new ObservedDocument(mutation.coordinate(), version, mutation.value()));
                case PATCH -> {
                    Object value = DocumentValues.applyPatch(
                            DocumentValues.parseValue(old.value()), DocumentValues.parseValue(mutation.value()));
                    next.put(key, new ObservedDocument(mutation.coordinate(), version, value.toString()));
                }
                case DELETE -> next.remove(key);
                case DELETE_RECURSIVE -> next.subMap(key, key + "~").clear();
                case CHECK -> {}
                case INCREMENT, GET -> throw new IllegalArgumentException("the generator draws no " + mutation.kind());
            }
        }
        if (failures.isEmpty()) {
            documents = next;
        }
        return failures;
    }

    List<List<ObservedDocument>> readSubrings(List<SubringQuery> subrings) {
        return subrings.stream().map(this::readSubring).toList();
    }

    private List<ObservedDocument> readSubring(SubringQuery query) {
        String key = createSortKey(query.coordinate());
        List<ObservedDocument> result = new ArrayList<>();
        if (documents.containsKey(key)) {
            result.add(documents.get(key));
        }
        String low = query.after() == null ? key : key + createSortKey(query.after()) + "~";
        String high = key + (query.before() == null ? "~" : createSortKey(query.before()));
        documents.tailMap(low, false).keySet().stream()
                .takeWhile(other -> other.compareTo(high) < 0)
                .filter(other -> other.substring(key.length())
                                .chars()
                                .filter(character -> character == '/')
                                .count()
                        <= query.depth())
                .sorted(query.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder())
                .limit(query.limit())
                .forEach(other -> result.add(documents.get(other)));
        return result;
    }

    private static String createSortKey(String coordinate) {
        return Arrays.stream(coordinate.split("/"))
                .map(segment ->
                        (Character.isDigit(segment.charAt(0)) ? "0".repeat(9 - segment.length()) : "") + segment + "/")
                .collect(Collectors.joining());
    }
}
