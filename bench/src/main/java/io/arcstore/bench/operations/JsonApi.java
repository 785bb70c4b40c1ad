package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Operation;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** What HTTP and the command line share: the JSON of a record and of a page. */
interface JsonApi extends Api {
    /** The total number of returned or counted documents in consecutive pages, and the cursor of the last page. */
    record PageSummary(long documentCount, @Nullable String cursor) {}

    static PageSummary summarizePages(byte[] pages) {
        long documentCount = 0;
        String cursor = null;
        try (JsonParser parser = JsonMapper.shared().createParser(pages)) {
            while (parser.nextValue() != null) {
                if ("document".equals(parser.currentName())) {
                    documentCount++;
                    parser.skipChildren();
                } else if ("count".equals(parser.currentName())) {
                    documentCount += parser.getLongValue();
                } else if ("cursor".equals(parser.currentName())) {
                    cursor = parser.getValueAsString();
                }
            }
        }
        return new PageSummary(documentCount, cursor);
    }

    /** Returns the fields of a put whose coordinate needs no escaping. */
    static String formatFields(Operation put) {
        return "\"coordinate\":\"" + put.coordinate() + "\",\"document\":" + new String(put.json(), UTF_8);
    }
}
