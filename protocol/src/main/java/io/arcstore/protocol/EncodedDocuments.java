package io.arcstore.protocol;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import java.util.List;

/** Documents of a snapshot as its source stores them, with those of their dictionaries that the receiver lacks. */
public record EncodedDocuments(List<EncodedDocument> documents, List<CompressionDictionary> dictionaries) {}
