package io.arcstore.protocol.write;

import io.arcstore.model.Position;

/**
 * One run of the commit protocol for a request. It exists only in the memory of the decider's leader, until that logs a commit row.
 *
 * @param id random
 * @param decider a position of the arc that decides
 * @param startStamp lower for an older request, and the same in its later attempts. It only orders conflicts.
 */
public record TransactionAttempt(long id, Position decider, long startStamp) {}
