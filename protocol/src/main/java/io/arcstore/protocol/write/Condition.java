package io.arcstore.protocol.write;

import io.arcstore.model.format.Tag;
import io.arcstore.model.json.FieldPredicate;

/** What a {@link Statement} requires of its document. If it does not hold, the whole request fails with CONDITION_FAILED. */
public sealed interface Condition {
    /** The document has {@code version}. One that an earlier statement of the request has stored has no version yet. */
    @Tag(7301)
    record HasVersion(long version) implements Condition {}

    /** There is no document. */
    @Tag(7302)
    record Absent() implements Condition {}

    /** There is a document. */
    @Tag(7303)
    record Exists() implements Condition {}

    /** {@code predicate} holds. An absent document has no field. */
    @Tag(7304)
    record Matches(FieldPredicate predicate) implements Condition {}
}
