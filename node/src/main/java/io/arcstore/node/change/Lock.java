package io.arcstore.node.change;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A lock of an intent. The document at {@code position} need not exist. */
public record Lock(Position position, Mode mode) {
    public enum Mode {
        /** For a get or a condition. */
        @Tag(1)
        SHARED,

        @Tag(2)
        EXCLUSIVE,

        /** Exclusive, for the document and all its descendants. */
        @Tag(3)
        SUBTREE
    }

    /** Returns the locks that {@code statements} need, in ascending order. No two overlap. */
    public static List<Lock> listLocks(List<Statement> statements) {
        NavigableMap<Position, Mode> modes = new TreeMap<>();
        for (Statement statement : statements) {
            Mode mode = statement.deletesSubtree()
                    ? Mode.SUBTREE
                    : statement.operation().isWrite() ? Mode.EXCLUSIVE : Mode.SHARED;
            modes.merge(statement.position(), mode, (first, second) -> first.compareTo(second) > 0 ? first : second);
        }
        List<Lock> locks = new ArrayList<>(modes.size());
        modes.forEach((position, mode) -> {
            if (locks.isEmpty() || !locks.getLast().getInterval().contains(position)) {
                locks.add(new Lock(position, mode));
            }
        });
        return locks;
    }

    /** Returns shared locks on the documents of {@code statements}, in ascending order. They suffice to evaluate them. */
    public static List<Lock> listSharedLocks(List<Statement> statements) {
        return statements.stream()
                .map(Statement::position)
                .distinct()
                .sorted()
                .map(position -> new Lock(position, Mode.SHARED))
                .toList();
    }

    public boolean isExclusive() {
        return mode != Mode.SHARED;
    }

    public Interval getInterval() {
        return mode == Mode.SUBTREE ? Interval.ofSubtree(position) : Interval.ofDocument(position);
    }
}
