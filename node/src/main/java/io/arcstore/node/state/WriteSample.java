package io.arcstore.node.state;

import io.arcstore.model.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The positions of the most recent mutations of an arc, from which the controller finds hot roots. It is not replicated. */
public final class WriteSample {
    private static final int CAPACITY = 256;
    /** One mutation in this many is kept, so that a single batch does not fill the sample. */
    private static final int SAMPLING_INTERVAL = 7;

    private final Deque<Position> positions = new ArrayDeque<>(0);
    private long mutationCount;

    public long getMutationCount() {
        return mutationCount;
    }

    /** Returns the sampled positions, oldest first. */
    public List<Position> getPositions() {
        return List.copyOf(positions);
    }

    public void clearPositions() {
        positions.clear();
    }

    void add(Position position) {
        if (mutationCount++ % SAMPLING_INTERVAL == 0) {
            if (positions.size() == CAPACITY) {
                positions.removeFirst();
            }
            positions.addLast(position);
        }
    }
}
