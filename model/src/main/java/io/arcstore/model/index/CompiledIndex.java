package io.arcstore.model.index;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.json.JsonPointer;
import io.arcstore.model.json.JsonValue;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rule that gives a document its entry in one index. It is immutable. */
public final class CompiledIndex {
    public static final String LONG_KEY_TEXT =
            "has a key of more than " + Limits.MAX_INDEX_KEY_BYTES + " bytes, which is the limit, in the index '";

    private final long id;
    private final IndexDefinition definition;
    private final CoordinatePattern pattern;
    private final List<JsonPointer> fields;

    /** Throws INVALID_REQUEST, with the name of the component, unless {@code definition} is valid. */
    public CompiledIndex(long id, IndexDefinition definition) {
        IndexDefinition.checkName(definition.name());
        int fieldCount = definition.fields().size();
        if (fieldCount == 0 || fieldCount > Limits.MAX_INDEX_FIELDS) {
            throw createRefusal("fields has " + fieldCount + " elements; expected 1 to " + Limits.MAX_INDEX_FIELDS);
        }
        if (definition.fields().stream().distinct().count() < fieldCount) {
            throw createRefusal("fields repeats a field");
        }
        if (definition.isUnique() && definition.scope() != IndexDefinition.Scope.GLOBAL) {
            throw createRefusal("unique needs the scope 'global'");
        }
        this.id = id;
        this.definition = definition;
        this.pattern = CoordinatePattern.parse(definition.pattern());
        this.fields = definition.fields().stream().map(JsonPointer::parse).toList();
    }

    /** Throws as the constructor does. */
    public static void checkDefinition(IndexDefinition definition) {
        var unused = new CompiledIndex(0, definition);
    }

    /** Returns the id of the index that a row of {@link KeyFamily#LOCAL_INDEX} belongs to. */
    public static long getIndexId(RowKey key) {
        return ByteBuffer.wrap(key.qualifier()).getLong();
    }

    public long getId() {
        return id;
    }

    public IndexDefinition getDefinition() {
        return definition;
    }

    public boolean isGlobal() {
        return definition.scope() == IndexDefinition.Scope.GLOBAL;
    }

    public CoordinatePattern getPattern() {
        return pattern;
    }

    /**
     * Returns the {@link IndexValues} of the document {@code json}, which is null if absent, or null if it has no entry. The pattern
     * is not tested. A result above {@link Limits#MAX_INDEX_KEY_BYTES} can be incomplete.
     */
    public byte @Nullable [] findValues(byte @Nullable [] json) {
        if (json == null) {
            return null;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (JsonPointer field : fields) {
            JsonValue value = field.findValue(json);
            if (value == null || !IndexValues.isScalar(value)) {
                return null;
            }
            IndexValues.writeScalar(value, output, Limits.MAX_INDEX_KEY_BYTES);
        }
        return output.toByteArray();
    }

    /** Returns the key of the row for the entry of the document at {@code position}. */
    public RowKey createKey(Position position, byte[] values) {
        byte[] qualifier = ByteBuffer.allocate(Long.BYTES + values.length)
                .putLong(id)
                .put(values)
                .array();
        return RowKey.of(KeyFamily.LOCAL_INDEX, position, qualifier);
    }

    /** Returns whether {@code key}, a row of this index, is the entry of the document {@code json}, which is null if absent. */
    public boolean isEntryOf(RowKey key, byte @Nullable [] json) {
        byte[] values = findValues(json);
        return values != null && createKey(key.owner(), values).equals(key);
    }

    /** Returns what follows the coordinate of a document in the message for values above the limit. */
    public String describeLongKey() {
        return LONG_KEY_TEXT + definition.name() + "'";
    }

    /** Returns whether {@code refusal} has the text of {@link #describeLongKey}, so that no smaller batch avoids it. */
    public static boolean isLongKeyRefusal(ArcstoreException refusal) {
        return String.valueOf(refusal.getMessage()).contains(LONG_KEY_TEXT);
    }

    private static ArcstoreException createRefusal(String message) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, message);
    }
}
