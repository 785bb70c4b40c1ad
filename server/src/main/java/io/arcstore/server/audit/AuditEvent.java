package io.arcstore.server.audit;

import io.arcstore.model.json.JsonWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a caller has attempted.
 *
 * @param details adds the fields of the action, on the thread that writes the record. It adds no secret and no document.
 */
public record AuditEvent(Category category, String action, Consumer<JsonWriter> details) {
    /** Each has its own queue and files, so that the records of one cannot displace those of another. */
    public enum Category {
        ADMIN,
        DATA,
        REFUSALS
    }

    public static AuditEvent ofRefusal(String action, Consumer<JsonWriter> details) {
        return new AuditEvent(Category.REFUSALS, action, details);
    }

    public static AuditEvent ofRecursiveDelete(Supplier<String> coordinate) {
        return new AuditEvent(Category.DATA, "delete_subtree", json -> json.addString("coordinate", coordinate.get()));
    }
}
