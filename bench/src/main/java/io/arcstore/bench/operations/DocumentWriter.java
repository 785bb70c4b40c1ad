package io.arcstore.bench.operations;

import java.io.IOException;

/** Writes single documents. Its methods block, and throw if the request fails. */
public interface DocumentWriter {
    void putDocument(String coordinate, byte[] json) throws IOException;

    void patchDocument(String coordinate, byte[] patch) throws IOException;
}
