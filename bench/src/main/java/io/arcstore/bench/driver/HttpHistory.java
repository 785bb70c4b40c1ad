package io.arcstore.bench.driver;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The entries of the header {@code Arcstore-History} that a client of nodes returns: the most recently changed ones. It is thread-safe. */
public final class HttpHistory {
    public static final String HEADER = "Arcstore-History";

    private static final int MAX_ENTRY_COUNT = 32;

    private final SequencedMap<String, String> valuesByName = new LinkedHashMap<>();
    private volatile String text = "";

    /** Takes the header of a response, or null if that has none. */
    public void recordResponse(@Nullable String header) {
        if (header != null) {
            mergeEntries(header);
        }
    }

    /** Returns the header of the next request. */
    public String getHeader() {
        return text;
    }

    private synchronized void mergeEntries(String header) {
        for (String entry : header.split(",", -1)) {
            String name = entry.substring(0, entry.indexOf('='));
            if (entry.compareTo(valuesByName.getOrDefault(name, "")) > 0) {
                valuesByName.putLast(name, entry);
            }
        }
        for (Iterator<String> names = valuesByName.keySet().iterator();
                valuesByName.size() > MAX_ENTRY_COUNT && names.hasNext(); ) {
            if (!names.next().startsWith("*")) {
                names.remove();
            }
        }
        text = String.join(",", valuesByName.values());
    }
}
