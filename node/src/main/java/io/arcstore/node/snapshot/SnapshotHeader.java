package io.arcstore.node.snapshot;

import io.arcstore.model.Usage;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.RecordedResults;

/** Everything of a snapshot except the documents, and the seals that follow it. {@code recordedResults} comes from {@link RecordedResults#encode}. */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotHeader(ArcState state, byte[] recordedResults, Usage usage) {}
