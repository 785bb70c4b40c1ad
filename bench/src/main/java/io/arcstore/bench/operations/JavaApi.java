package io.arcstore.bench.operations;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import io.arcstore.routing.SubringResult;
import java.util.List;

/** Calls the Java client. */
record JavaApi(ArcstoreClient client) implements Api, JavaDocumentWriter {
    /** The default of the other two interfaces. */
    private static final int PAGE_LIMIT = 10_000;

    @Override
    public byte[] getDocument(String coordinate) {
        return client.get(coordinate).orElseThrow().getJson();
    }

    @Override
    public void deleteSubtree(String coordinate) {
        client.deleteSubtree(coordinate);
    }

    @Override
    public void putBatch(List<Operation> puts) {
        client.batch(puts);
    }

    @Override
    public long readSubtree(String coordinate) {
        long documentCount = 0;
        String cursor = null;
        do {
            SubringResult result = client.readSubtree(coordinate, PAGE_LIMIT, cursor)
                    .subrings()
                    .getFirst();
            documentCount += result.documents().size();
            cursor = result.cursor();
        } while (cursor != null);
        return documentCount;
    }
}
