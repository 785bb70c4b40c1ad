package io.arcstore.protocol;

import io.arcstore.raft.LogPosition;
import java.util.List;

/** The outcomes in the unapplied entries of one replica, whose log ends at {@code logEnd}. */
public record LoggedOutcomes(long arcId, LogPosition logEnd, List<EntryOutcome> outcomes) {}
