package io.arcstore.verification.history;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the coordinates that some operations name, in coordinate order. A subtree is a contiguous range
 * of these document ids, starting with its own document.
 */
final class DocumentIndex {
    private static final int MAX_NUMERIC_SEGMENT_LENGTH = 20;

    private final List<Entry> entries;
    private final Map<String, Integer> idsByCoordinate = new HashMap<>();
    private final Map<SubringQuery, int[]> descendantsByQuery = new HashMap<>();

    DocumentIndex(List<Operation> operations) {
        Set<String> coordinates = new HashSet<>();
        for (Operation operation : operations) {
            List<String> ownCoordinates = listCoordinates(operation);
            coordinates.addAll(ownCoordinates);
            String root = getRoot(ownCoordinates.getFirst());
            if (!Transactions.isTransaction(operation)
                    && !ownCoordinates.stream()
                            .allMatch(coordinate -> getRoot(coordinate).equals(root))) {
                throw new ViolationException("a call that spans roots was not refused", operation);
            }
        }
        entries = coordinates.stream()
                .map(Entry::parseCoordinate)
                .sorted((left, right) -> Arrays.compare(left.segments, right.segments))
                .toList();
        entries.forEach(entry -> idsByCoordinate.put(entry.coordinate, idsByCoordinate.size()));
    }

    static String getRoot(String coordinate) {
        int end = coordinate.indexOf('/', coordinate.indexOf('/') + 1);
        return end < 0 ? coordinate : coordinate.substring(0, end);
    }

    /** Lists the coordinates of the request, then those of the response. */
    static List<String> listCoordinates(Operation operation) {
        List<String> coordinates = new ArrayList<>();
        switch (operation) {
            case Operation.Write write -> write.mutations().forEach(mutation -> coordinates.add(mutation.coordinate()));
            case Operation.FilteredRead read -> {
                read.results()
                        .forEach(result ->
                                coordinates.add(result.query().subring().coordinate()));
                read.results()
                        .forEach(result ->
                                result.documents().forEach(document -> coordinates.add(document.coordinate())));
            }
            case Operation.Read read -> {
                read.subrings().forEach(subring -> coordinates.add(subring.coordinate()));
                read.results().forEach(result -> result.forEach(document -> coordinates.add(document.coordinate())));
            }
        }
        return coordinates;
    }

    int getDocumentCount() {
        return entries.size();
    }

    int getId(String coordinate) {
        Integer id = idsByCoordinate.get(coordinate);
        if (id == null) {
            throw new IllegalStateException("coordinate " + coordinate + " is not in the index");
        }
        return id;
    }

    String getCoordinate(int id) {
        return entries.get(id).coordinate;
    }

    /** Returns the first id after the subtree of {@code id}. */
    int findSubtreeEnd(int id) {
        String prefix = getCoordinate(id) + "/";
        int end = id + 1;
        while (end < entries.size() && getCoordinate(end).startsWith(prefix)) {
            end++;
        }
        return end;
    }

    /** Returns the descendants that {@code query} selects, in its order and without its limit. */
    int[] findDescendants(SubringQuery query) {
        return descendantsByQuery.computeIfAbsent(query, this::scanDescendants);
    }

    private int[] scanDescendants(SubringQuery query) {
        int parentId = getId(query.coordinate());
        int parentLength = entries.get(parentId).segments.length;
        int end = findSubtreeEnd(parentId);
        Segment after = query.after() == null ? null : Segment.parseSegment(query.after());
        Segment before = query.before() == null ? null : Segment.parseSegment(query.before());
        return IntStream.range(parentId + 1, end)
                .map(id -> query.descending() ? parentId + end - id : id)
                .filter(id -> {
                    Segment[] segments = entries.get(id).segments;
                    return segments.length - parentLength <= query.depth()
                            && (after == null || segments[parentLength].compareTo(after) > 0)
                            && (before == null || segments[parentLength].compareTo(before) < 0);
                })
                .toArray();
    }

    private static final class Entry {
        final String coordinate;
        final Segment[] segments;

        private Entry(String coordinate, Segment[] segments) {
            this.coordinate = coordinate;
            this.segments = segments;
        }

        static Entry parseCoordinate(String coordinate) {
            return new Entry(
                    coordinate,
                    Arrays.stream(coordinate.split("/", -1))
                            .map(Segment::parseSegment)
                            .toArray(Segment[]::new));
        }
    }

    /** Numeric segments sort first, by value and then by length; the others sort by their UTF-8 bytes. */
    private record Segment(String text, @Nullable BigInteger number) implements Comparable<Segment> {
        private static final Comparator<Segment> NUMERIC_ORDER = Comparator.comparing(
                        Segment::number, Comparator.nullsLast(Comparator.naturalOrder()))
                .thenComparingInt(segment -> segment.text.length());

        static Segment parseSegment(String text) {
            boolean isNumeric = !text.isEmpty()
                    && text.length() <= MAX_NUMERIC_SEGMENT_LENGTH
                    && text.chars().allMatch(character -> character >= '0' && character <= '9');
            return new Segment(text, isNumeric ? new BigInteger(text) : null);
        }

        @Override
        public int compareTo(Segment other) {
            return number != null || other.number != null
                    ? NUMERIC_ORDER.compare(this, other)
                    : Arrays.compareUnsigned(
                            text.getBytes(StandardCharsets.UTF_8), other.text.getBytes(StandardCharsets.UTF_8));
        }
    }
}
