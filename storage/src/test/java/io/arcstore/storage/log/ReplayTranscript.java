package io.arcstore.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arcstore.storage.api.LogStore;
import java.util.ArrayList;
import java.util.List;

/** Collects the records of a replay as text, with {@link #LOSS} for each run of lost records. */
public final class ReplayTranscript implements LogStore.ReplayListener {
    public static final String LOSS = "records lost";

    public final List<String> events = new ArrayList<>();

    @Override
    public void onRecord(long address, byte[] record) {
        events.add(new String(record, ISO_8859_1));
    }

    @Override
    public void onRecordsLost(String description) {
        if (events.isEmpty() || !events.getLast().equals(LOSS)) {
            events.add(LOSS);
        }
    }
}
