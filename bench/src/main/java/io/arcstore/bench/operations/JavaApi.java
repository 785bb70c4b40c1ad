package io.arcstore.bench.operations;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.routing.Operation;
import io.arcstore.routing.ScanQuery;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.util.List;
import java.util.Optional;
import java.util.stream.StreamSupport;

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

    @Override
    public long getDocuments(List<String> coordinates) {
        return client.getMany(coordinates).stream().filter(Optional::isPresent).count();
    }

    @Override
    public long countOpenOrders(String coordinate) {
        return client.count(
                coordinate, Subring.of("").withWhere(FieldPredicate.of("/status", FieldPredicate.Operator.EQ, "open")));
    }

    @Override
    public long scanDocuments(String pattern) {
        return StreamSupport.stream(client.scan(ScanQuery.of(pattern)).spliterator(), false)
                .count();
    }
}
