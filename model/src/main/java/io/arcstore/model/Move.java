package io.arcstore.model;

import java.util.List;

/**
 * A placement operation to change the owners of an arc. It is complete when {@link Arc#moveEpoch} reaches {@code epoch}. It cannot
 * be withdrawn, only superseded by a later move, which may name the current owners.
 *
 * @param involvedNodes the targets of this move and of every unconfirmed move that it superseded: each may be a voter
 */
public record Move(long epoch, List<String> targetOwners, List<String> involvedNodes) {}
