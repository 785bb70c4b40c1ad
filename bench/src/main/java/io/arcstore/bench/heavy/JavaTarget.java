package io.arcstore.bench.heavy;

import io.arcstore.bench.operations.JavaDocumentWriter;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Subring;
import java.util.List;

/** One Java client, as an application has. */
record JavaTarget(ArcstoreClient client) implements Target, JavaDocumentWriter {
    @Override
    public long readSubrings(String coordinate, List<Subring> subrings) {
        return client.read(coordinate, subrings).subrings().stream()
                .flatMap(subring -> subring.documents().stream())
                .mapToLong(document -> document.getJson().length)
                .sum();
    }
}
