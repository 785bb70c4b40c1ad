package io.arcstore.protocol;

import io.arcstore.model.History;

/**
 * The proof that a node has acknowledged a write at or before {@code position}.
 *
 * @param epoch that of the node at the acknowledgement
 * @param recoveryId that of its {@link History} at {@code epoch}
 * @param signature an HMAC under the root token, so that a client cannot invent the proof
 */
public record SignedPosition(ArcPosition position, long epoch, long recoveryId, String signature) {
    public SignedPosition withSignature(String newSignature) {
        return new SignedPosition(position, epoch, recoveryId, newSignature);
    }

    /** Returns whether the write was acknowledged on {@code history}, and no override has followed it. */
    public boolean isBindingFor(History history) {
        return epoch <= history.epoch()
                && history.isConsistentWith(epoch, recoveryId)
                && history.recoveries().stream().noneMatch(recovery -> recovery.isForced() && recovery.epoch() > epoch);
    }
}
