package io.arcstore.bench.heavy;

import io.arcstore.bench.operations.DocumentWriter;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.util.List;

/** The interface that the pages and the heavy user share. Its methods block, and throw if the request fails. */
interface Target extends DocumentWriter {
    /** Returns the number of bytes of the documents, or of the response that contains them. */
    long readSubrings(String coordinate, List<Subring> subrings) throws IOException;
}
