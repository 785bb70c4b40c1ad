package io.arcstore.bench.driver;

import java.util.List;

/**
 * The answer to a page read.
 *
 * @param documents the profile, the billing document, then the orders by descending id
 * @param nodeCount the servers that took part in the read, as far as the database reports them
 */
public record Page(List<Document> documents, int nodeCount) {}
