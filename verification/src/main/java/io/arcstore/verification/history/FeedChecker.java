package io.arcstore.verification.history;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.RootDepths;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Compares all changes of a feed with the history of the calls. It throws an {@link AssertionError} unless:
 *
 * <ul>
 *   <li>each write that was acknowledged, and invoked after the feed was created, has each of its net changes once, with one time;
 *   <li>each change is such a change, or that of a write whose outcome is unknown or that overlapped the creation;
 *   <li>a root stays in one shard and is ordered by time, and the times and versions of each coordinate rise;
 *   <li>a put has the value that reads have seen under its version, and a previous document is the one that the feed has left.
 * </ul>
 *
 * @param prefix empty for all coordinates
 * @param creationInvokedAt on the clock of the history
 * @param shards the changes of each shard from the start of the feed, without a gap
 */
public record FeedChecker(
        String prefix, long creationInvokedAt, long creationCompletedAt, List<List<ObservedChange>> shards) {
    private record Effect(ChangeRecord.Type type, String coordinate) {}

    private record VersionedEffect(Effect effect, long version) {}

    /** Returns the number of changes that it has matched with acknowledged writes. */
    public int checkHistory(List<Operation> operations) {
        Map<VersionedEffect, ObservedChange> changes = new LinkedHashMap<>();
        Map<String, Integer> shardsByRoot = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            checkOrder(shards.get(shard));
            for (ObservedChange change : shards.get(shard)) {
                require(
                        shardsByRoot.getOrDefault(getRoot(change.coordinate()), shard) == shard,
                        "its root is in two shards",
                        change);
                shardsByRoot.put(getRoot(change.coordinate()), shard);
                VersionedEffect key =
                        new VersionedEffect(new Effect(change.type(), change.coordinate()), change.version());
                // Two subtree deletes of one request can both be clipped to the prefix.
                boolean isClipped = change.type() == ChangeRecord.Type.DELETE_SUBTREE
                        && change.coordinate().equals(prefix);
                require(changes.put(key, change) == null || isClipped, "it is repeated", change);
            }
        }
        Map<VersionedEffect, ObservedChange> unexplained = new LinkedHashMap<>(changes);
        Map<Effect, List<Optional<String>>> unknownEffects = new HashMap<>();
        for (Operation operation : operations) {
            switch (operation) {
                case Operation.Read read -> checkRead(read, changes);
                case Operation.Write write
                when write.outcome() == Operation.Outcome.UNKNOWN ->
                    listEffects(write)
                            .forEach((effect, value) -> unknownEffects
                                    .computeIfAbsent(effect, _ -> new ArrayList<>())
                                    .add(value));
                case Operation.Write write
                when write.outcome() == Operation.Outcome.APPLIED -> checkWrite(write, unexplained);
                case Operation.Write _, Operation.FilteredRead _ -> {}
            }
        }
        unexplained.forEach((key, change) -> {
            List<Optional<String>> values = unknownEffects.getOrDefault(key.effect(), new ArrayList<>());
            require(
                    values.remove(Optional.ofNullable(change.value())) || values.remove(Optional.<String>empty()),
                    "no write has made it",
                    change);
        });
        return changes.size() - unexplained.size();
    }

    /** Checks the changes of one shard without a history. */
    public static void checkOrder(List<ObservedChange> changes) {
        Map<String, Long> timesByRoot = new HashMap<>();
        Map<String, ObservedChange> lastChanges = new HashMap<>();
        NavigableMap<String, ObservedDocument> mirror = new TreeMap<>();
        for (ObservedChange change : changes) {
            require(change.type() != ChangeRecord.Type.GAP, "no loss was accepted", change);
            Long rootTime = timesByRoot.put(getRoot(change.coordinate()), change.timeMicros());
            require(
                    rootTime == null || rootTime <= change.timeMicros(),
                    "it follows a later change of its root",
                    change);
            ObservedChange last = lastChanges.put(change.coordinate(), change);
            if (last != null) {
                boolean isSameRequest = last.type() == ChangeRecord.Type.DELETE_SUBTREE
                        && last.version() == change.version()
                        && last.timeMicros() == change.timeMicros();
                require(
                        isSameRequest || (last.version() < change.version() && last.timeMicros() < change.timeMicros()),
                        "it follows " + last,
                        change);
            }
            ObservedDocument previous = mirror.get(change.coordinate());
            // A previous document is that before the request, also if the request has first deleted its subtree.
            if (change.isPreviousKnown() && previous != null) {
                require(
                        previous.value().equals(change.previousValue()),
                        "its previous document is not " + previous,
                        change);
            } else if (change.isPreviousKnown() && last != null && last.type().deletesSingleDocument()) {
                require(change.previousValue() == null, "its previous document was deleted", change);
            }
            change.applyTo(mirror);
        }
    }

    private static void checkRead(Operation.Read read, Map<VersionedEffect, ObservedChange> changes) {
        read.results().stream().flatMap(List::stream).forEach(document -> {
            ObservedChange put = changes.get(
                    new VersionedEffect(new Effect(ChangeRecord.Type.PUT, document.coordinate()), document.version()));
            if (put != null) {
                require(document.value().equals(put.value()), "a read has seen " + document, put);
            }
        });
    }

    private void checkWrite(Operation.Write write, Map<VersionedEffect, ObservedChange> unexplained) {
        Map<Effect, Optional<String>> effects = listEffects(write);
        List<ObservedChange> found = new ArrayList<>();
        effects.forEach((effect, value) -> {
            ObservedChange change = unexplained.remove(new VersionedEffect(effect, write.version()));
            if (change != null) {
                found.add(change);
                require(
                        value.isEmpty() || value.get().equals(change.value()),
                        "its value is not that of " + write,
                        change);
                require(write.completedAt() >= creationInvokedAt, "it precedes the feed: " + write, change);
                require(
                        change.timeMicros() == found.getFirst().timeMicros(),
                        "its request also has " + found.getFirst(),
                        change);
            }
        });
        if (found.size() < effects.size() && (!found.isEmpty() || write.invokedAt() > creationCompletedAt)) {
            throw new AssertionError("the feed lacks a change of " + write + "; it has " + found);
        }
    }

    /** Returns the net changes under the prefix, each with the value of its put if the request names that. */
    private Map<Effect, Optional<String>> listEffects(Operation.Write write) {
        Map<Effect, Optional<String>> effects = new LinkedHashMap<>();
        List<String> deletedSubtrees = new ArrayList<>();
        ChangeRecord.Type deleteType = write.client().equals(HistoryRecorder.EXPIRY_CLIENT)
                ? ChangeRecord.Type.EXPIRE
                : ChangeRecord.Type.DELETE;
        for (Mutation mutation : write.mutations()) {
            String coordinate = mutation.coordinate();
            if (mutation.kind() == Mutation.Kind.DELETE_RECURSIVE) {
                effects.keySet()
                        .removeIf(effect -> effect.type() != ChangeRecord.Type.DELETE_SUBTREE
                                && isUnder(effect.coordinate(), coordinate));
                if (deletedSubtrees.stream().noneMatch(subtree -> isUnder(coordinate, subtree))) {
                    deletedSubtrees.add(coordinate);
                    effects.put(
                            new Effect(
                                    ChangeRecord.Type.DELETE_SUBTREE,
                                    isUnder(prefix, coordinate) ? prefix : coordinate),
                            Optional.empty());
                }
            } else if (mutation.kind().storesDocument() || mutation.kind() == Mutation.Kind.DELETE) {
                effects.keySet()
                        .removeIf(effect -> effect.type() != ChangeRecord.Type.DELETE_SUBTREE
                                && effect.coordinate().equals(coordinate));
                effects.put(
                        new Effect(mutation.kind().storesDocument() ? ChangeRecord.Type.PUT : deleteType, coordinate),
                        Optional.ofNullable(mutation.kind() == Mutation.Kind.PUT ? mutation.value() : null));
            }
        }
        effects.keySet().removeIf(effect -> !isUnder(effect.coordinate(), prefix));
        return effects;
    }

    /** An empty {@code ancestor} stands for all coordinates. */
    public static boolean isUnder(String coordinate, String ancestor) {
        return ancestor.isEmpty() || coordinate.equals(ancestor) || coordinate.startsWith(ancestor + "/");
    }

    private static String getRoot(String coordinate) {
        return RootDepths.DEFAULT.getRoot(Coordinate.parse(coordinate)).toString();
    }

    private static void require(boolean condition, String problem, ObservedChange change) {
        if (!condition) {
            throw new AssertionError("the feed has a wrong change, because " + problem + ": " + change);
        }
    }
}
