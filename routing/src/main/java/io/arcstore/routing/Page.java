package io.arcstore.routing;

import java.util.List;

/**
 * One linearizable snapshot of several subrings, in the order of the request.
 *
 * @param nodes every node that took part
 */
public record Page(long epoch, List<String> nodes, List<SubringResult> subrings) {}
