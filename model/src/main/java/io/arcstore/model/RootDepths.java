package io.arcstore.model;

import java.util.List;

/** How many leading segments form the root, by first segment. Fixed when the cluster is created. */
public record RootDepths(List<Rule> rules) {
    public static final int DEFAULT_DEPTH = 2;
    public static final RootDepths DEFAULT = new RootDepths(List.of());

    /** The root depth of the coordinates that start with {@code firstSegment}. */
    public record Rule(String firstSegment, int depth) {}

    public int getDepth(Coordinate coordinate) {
        for (Rule rule : rules) {
            if (rule.firstSegment().equals(coordinate.segments().get(0))) {
                return rule.depth();
            }
        }
        return DEFAULT_DEPTH;
    }

    /** Returns the root of {@code coordinate}. A coordinate above the root depth is its own root. */
    public Coordinate getRoot(Coordinate coordinate) {
        return coordinate.getPrefix(getDepth(coordinate));
    }

    /** Returns whether the descendants of {@code coordinate} belong to different roots. */
    public boolean isAboveRoot(Coordinate coordinate) {
        return coordinate.segments().size() < getDepth(coordinate);
    }
}
