package io.arcstore.bench.operations;

import io.arcstore.routing.Operation;
import java.io.IOException;
import java.util.List;

/** One of the three ways to call the store. An implementation throws if a call fails. */
interface Api extends DocumentWriter {

    byte[] getDocument(String coordinate) throws IOException;

    void deleteSubtree(String coordinate) throws IOException;

    /** Applies puts within one root. The command line, which has no batch, imports them. */
    void putBatch(List<Operation> puts) throws IOException;

    /** Reads every page of a subtree, and returns the number of documents. */
    long readSubtree(String coordinate) throws IOException;

    /** Returns the number of documents that a multi-get has found. */
    long getDocuments(List<String> coordinates) throws IOException;

    /** Counts the children of {@code coordinate} that match {@link ReadScenarios#IS_OPEN}. */
    long countOpenOrders(String coordinate) throws IOException;

    /** Reads every page of a scan, and returns the number of documents. */
    long scanDocuments(String pattern) throws IOException;
}
