package io.arcstore.node.claim;

import io.arcstore.model.Position;
import io.arcstore.model.index.EntryChange;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.evaluation.ClaimTable;
import io.arcstore.protocol.write.Statement;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The global entries that one attempt of a request has claimed. It may commit only an evaluation whose added entries are all among them. */
public final class RequestClaims {
    private final GlobalEntries entries;
    private final ClaimTable table;
    private final List<Statement> subtreeDeletes;

    /** Those in {@link #table}. The value is null until the claim has succeeded. */
    private final Map<GlobalEntry, ClaimResult.@Nullable Claimed> claims = new LinkedHashMap<>();

    private @Nullable ClaimResult failure;
    private Collection<GlobalEntry> admittedEntries = List.of();

    /** {@code statements} are those of the whole request. */
    public RequestClaims(GlobalEntries entries, ClaimTable table, List<Statement> statements) {
        this.entries = entries;
        this.table = table;
        this.subtreeDeletes =
                statements.stream().filter(Statement::deletesSubtree).toList();
    }

    /**
     * Returns whether a request with {@code changes} may commit now. Otherwise it passes the failure to {@code onFailed}, or claims what is
     * missing and then runs {@code onClaimsEnded}, which is to evaluate the request again.
     *
     * @param attemptId as in {@link GlobalEntries#claimEntry}
     */
    public boolean admitChanges(
            List<EntryChange> changes, long attemptId, Runnable onClaimsEnded, Consumer<ClaimResult> onFailed) {
        Set<GlobalEntry> removed = new HashSet<>();
        Map<RowKey, GlobalEntry> added = new LinkedHashMap<>();
        for (EntryChange change : changes) {
            GlobalEntry other = change.isAdded() ? added.put(change.entry().createKey(), change.entry()) : null;
            if (other != null) {
                onFailed.accept(new ClaimResult.Duplicate(change.entry(), other.document()));
                return false;
            } else if (!change.isAdded()) {
                removed.add(change.entry());
            }
        }
        ClaimResult lastFailure = failure;
        failure = null;
        if (lastFailure != null
                && (!(lastFailure instanceof ClaimResult.Duplicate(GlobalEntry entry, Position holder))
                        || (added.containsValue(entry) && !isReleased(entry.withDocument(holder), removed)))) {
            onFailed.accept(lastFailure);
            return false;
        }
        List<GlobalEntry> missing = added.values().stream()
                .filter(entry -> !isClaimed(entry, removed))
                .toList();
        if (!missing.isEmpty()) {
            claimEntries(missing, attemptId, removed, onClaimsEnded);
        }
        admittedEntries = added.values();
        return missing.isEmpty();
    }

    /** Either the pending state has the documents of the request, which {@code isCommitted}, or this attempt will not store them. */
    public void releaseClaims(boolean isCommitted) {
        claims.keySet().forEach(table::removeClaim);
        if (isCommitted) {
            admittedEntries.forEach(claims::remove);
        }
        claims.values().removeIf(claim -> claim == null);
        entries.scheduleCleanup(List.copyOf(claims.keySet()));
        claims.clear();
    }

    private boolean isClaimed(GlobalEntry entry, Set<GlobalEntry> removed) {
        ClaimResult.Claimed claim = claims.get(entry);
        return claim != null
                && claim.previousHolders().stream().allMatch(holder -> isReleased(entry.withDocument(holder), removed));
    }

    /** A put after a subtree delete always adds its entry, so it would be a duplicate within the request. */
    private boolean isReleased(GlobalEntry held, Set<GlobalEntry> removed) {
        return removed.contains(held)
                || subtreeDeletes.stream().anyMatch(delete -> held.document().startsWith(delete.position()));
    }

    private void claimEntries(
            List<GlobalEntry> missing, long attemptId, Set<GlobalEntry> removed, Runnable onClaimsEnded) {
        for (GlobalEntry entry : missing) {
            if (!claims.containsKey(entry)) {
                table.addClaim(entry);
            }
            claims.put(entry, null);
        }
        TaskWindow.runTasks(
                entries.getScheduler(),
                missing,
                (entry, onDone) -> claimEntry(entry, attemptId, removed, onDone),
                onClaimsEnded);
    }

    private void claimEntry(GlobalEntry entry, long attemptId, Set<GlobalEntry> removed, Runnable onDone) {
        if (failure != null) {
            onDone.run();
            return;
        }
        entries.claimEntry(entry, attemptId, holder -> isReleased(entry.withDocument(holder), removed), result -> {
            if (result instanceof ClaimResult.Claimed claimed) {
                claims.replace(entry, claimed);
            } else if (!(failure instanceof ClaimResult.Duplicate)) {
                failure = result;
            }
            onDone.run();
        });
    }
}
