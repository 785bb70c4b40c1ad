package io.arcstore.verification.history;

import io.arcstore.model.ChangeRecord;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A change as a feed returned it. The components are those of {@link ChangeRecord}, and a gap has an empty coordinate. */
public record ObservedChange(
        ChangeRecord.Type type,
        String coordinate,
        long version,
        long timeMicros,
        @Nullable String value,
        @Nullable String previousValue,
        boolean isPreviousKnown) {
    public static ObservedChange of(ChangeRecord change, Function<byte[], String> decoder) {
        return new ObservedChange(
                change.type(),
                Objects.toString(change.findCoordinate(), ""),
                change.version(),
                change.timeMicros(),
                change.json() == null ? null : decoder.apply(change.json()),
                change.previousJson() == null ? null : decoder.apply(change.previousJson()),
                change.isPreviousKnown());
    }

    /** Applies it to a mirror of documents by coordinate. */
    public void applyTo(NavigableMap<String, ObservedDocument> mirror) {
        mirror.remove(coordinate);
        if (type == ChangeRecord.Type.DELETE_SUBTREE) {
            mirror.subMap(coordinate + '/', coordinate + (char) ('/' + 1)).clear();
        } else if (value != null) {
            mirror.put(coordinate, new ObservedDocument(coordinate, version, value));
        }
    }
}
