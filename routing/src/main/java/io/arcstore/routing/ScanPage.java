package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of the result of a {@link ScanQuery}. It may be empty; the scan is complete when {@code cursor} is null. */
public record ScanPage(List<Document> documents, @Nullable String cursor) {}
