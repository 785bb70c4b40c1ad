package io.arcstore.protocol.write;

import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One step of an atomic request: an operation on one position, if all its conditions hold. It sees the effects of the earlier steps. */
public record Statement(Position position, Operation operation, List<Condition> conditions) {
    /** Returns the size of the positions and arguments of {@code statements}. */
    public static long countBytes(List<Statement> statements) {
        long byteCount = 0;
        for (Statement statement : statements) {
            byteCount += statement.position.bytes().length + statement.countArgumentBytes();
        }
        return byteCount;
    }

    /** Returns the index of the last of {@code statements} that writes {@code position}, which must exist. */
    public static int findLastWrite(List<Statement> statements, Position position) {
        int index = statements.size() - 1;
        while (!statements.get(index).position().equals(position)
                || !statements.get(index).operation().isWrite()) {
            index--;
        }
        return index;
    }

    /** Returns whether one of {@code statements} can change a document. */
    public static boolean hasWrite(List<Statement> statements) {
        for (Statement statement : statements) {
            if (statement.operation.isWrite()) {
                return true;
            }
        }
        return false;
    }

    /** Names what {@code statements} use that needs {@link Feature#CHANGE_SETS}, as in a batch of the HTTP API. */
    public static String describeExtensions(List<Statement> statements) {
        Set<String> names = new LinkedHashSet<>();
        for (Statement statement : statements) {
            if (statement.operation.hasResult()) {
                names.add(statement.operation instanceof Operation.Get ? "'get'" : "'increment'");
            }
            Expiry expiry = statement.operation.expiry();
            if (expiry != null) {
                names.add("'" + expiry.getName() + "'");
            }
            for (Condition condition : statement.conditions) {
                if (condition instanceof Condition.Exists || condition instanceof Condition.Matches) {
                    names.add(condition instanceof Condition.Exists ? "'if_exists'" : "'if'");
                }
            }
        }
        return names.isEmpty() ? "several conditions on one operation" : String.join(" and ", names);
    }

    /** Returns the size of the arguments of the operation and the conditions. */
    public long countArgumentBytes() {
        return countArgumentBytes(operation, conditions);
    }

    /** The same, before the position is known. */
    public static long countArgumentBytes(Operation operation, List<Condition> conditions) {
        long byteCount = operation.countBytes();
        for (Condition condition : conditions) {
            if (condition instanceof Condition.Matches matches) {
                byteCount += matches.predicate().field().length()
                        + matches.predicate().value().length;
            }
        }
        return byteCount;
    }

    /** Returns whether the outcome depends on the existing document. */
    public boolean readsDocument() {
        return operation.readsDocument() || !conditions.isEmpty();
    }

    public boolean deletesSubtree() {
        return operation instanceof Operation.Delete delete && delete.isRecursive();
    }

    /** Returns the positions that the statement can change or examine. */
    public Interval getInterval() {
        return deletesSubtree() ? Interval.ofSubtree(position) : Interval.ofDocument(position);
    }
}
