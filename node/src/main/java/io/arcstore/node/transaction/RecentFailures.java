package io.arcstore.node.transaction;

import io.arcstore.model.Position;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The deciders of one leader whose last request has failed in their own part, as all do once an item is sold out. */
final class RecentFailures {
    private static final int MAX_COUNT = 64;

    private final SequencedSet<Position> deciders = new LinkedHashSet<>();

    boolean contains(Position decider) {
        return !deciders.isEmpty() && deciders.contains(decider);
    }

    void add(Position decider) {
        deciders.addLast(decider);
        if (deciders.size() > MAX_COUNT) {
            deciders.removeFirst();
        }
    }

    void remove(Position decider) {
        deciders.remove(decider);
    }
}
