package io.arcstore.protocol;

import io.arcstore.raft.LogPosition;
import java.util.List;

/**
 * The outcomes in the unapplied entries of one replica, whose log ends at {@code logEnd}. That is {@link LogPosition#NONE} for
 * outcomes of the arc that the log of a child arc holds.
 */
public record LoggedOutcomes(long arcId, LogPosition logEnd, List<EntryOutcome> outcomes) {}
