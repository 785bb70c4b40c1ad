package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of an export. It may be empty; the export is complete when {@code cursor} is null. */
public record ExportPage(List<Document> documents, @Nullable String cursor) {}
