package io.arcstore.protocol;

import io.arcstore.raft.LogPosition;
import java.util.List;

/**
 * What a replica adds to the log up to its {@code applied} entry, so that the outcome of every entry up to there is known.
 *
 * @param splitEpoch the epoch of the last split that the replica has applied
 */
public record AppliedOutcomes(LogPosition applied, long splitEpoch, List<EntryOutcome> unloggedOutcomes) {}
