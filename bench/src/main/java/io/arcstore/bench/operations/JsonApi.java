package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** What HTTP and the command line share: the JSON of a record and of a page. */
interface JsonApi extends Api {
    byte[] fetchPage(String coordinate, @Nullable String cursor) throws IOException;

    @Override
    default long readSubtree(String coordinate) throws IOException {
        long documentCount = 0;
        String cursor = null;
        do {
            try (JsonParser parser = JsonMapper.shared().createParser(fetchPage(coordinate, cursor))) {
                while (parser.nextValue() != null) {
                    if ("document".equals(parser.currentName())) {
                        documentCount++;
                        parser.skipChildren();
                    } else if ("cursor".equals(parser.currentName())) {
                        cursor = parser.getValueAsString();
                    }
                }
            }
        } while (cursor != null);
        return documentCount;
    }

    /** Returns the fields of a put whose coordinate needs no escaping. */
    static String formatFields(Operation put) {
        return "\"coordinate\":\"" + put.coordinate() + "\",\"document\":" + new String(put.json(), UTF_8);
    }
}
