package io.arcstore.bench.operations;

import io.arcstore.client.ArcstoreClient;

/** The writes of a record that holds a Java client. */
public interface JavaDocumentWriter extends DocumentWriter {
    ArcstoreClient client();

    @Override
    default void putDocument(String coordinate, byte[] json) {
        client().put(coordinate, json);
    }

    @Override
    default void patchDocument(String coordinate, byte[] patch) {
        client().patch(coordinate, patch);
    }
}
