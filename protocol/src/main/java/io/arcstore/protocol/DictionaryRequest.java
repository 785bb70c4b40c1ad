package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;

/**
 * The steps by which a connection gets compressed documents. The node offers its dictionaries in a response frame, the client reads those
 * that its process lacks, and then accepts them. Only a token without prefixes may do so, because a dictionary has text of all roots.
 */
public sealed interface DictionaryRequest extends Request {
    /** Is answered with a {@link Chunk}, or with NOT_FOUND if the node has deleted the dictionary. */
    @Tag(27701)
    @Since(Feature.COMPRESSED_REPLIES)
    record ReadDictionary(long hash, int offset) implements DictionaryRequest {}

    /** Lets the node send compressed documents, if the offer with this number, from 1 on each connection, is its latest. 0 withdraws that. */
    @Tag(27702)
    @Since(Feature.COMPRESSED_REPLIES)
    record AcceptDictionaries(long offerNumber) implements DictionaryRequest {}

    /** The part of a dictionary from the requested offset on. It is small, so that it does not delay the pages behind it. */
    @Tag(27703)
    @Since(Feature.COMPRESSED_REPLIES)
    @SuppressWarnings("ArrayRecordComponent")
    record Chunk(byte[] content, boolean isLast) implements Response {}
}
