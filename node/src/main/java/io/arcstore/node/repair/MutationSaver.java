package io.arcstore.node.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Mutation;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves logged mutations of one arc, newest first. The file "writes" gets the last put of each coordinate that no later mutation
 * deletes. The file "edits" gets the patches and deletes. The file "superseded" gets all other
 * mutations, since the write that supersedes one may have been refused. The deletes, then the puts and then the patches have the
 * effect of all mutations in log order.
 *
 * <p>The file "unordered" gets the mutations that write other arcs, whose later writes this log does not have: the parts of batches for
 * other partitions, and the recursive deletes that exceed this arc.
 */
final class MutationSaver {
    /** The origin of the mutations, in the order in which an operator applies the files. Their ids are only the time of the save. */
    enum Source {
        /** The transactions that precede a gap in the log of the arc. */
        OPEN_TRANSACTIONS("-open"),
        COORDINATOR_LOG("-batch"),
        OWN_LOG(""),
        /** The unapplied entries of a replica that a fork replaces. */
        FORKED_REPLICA(SavedFiles.FORK_SUFFIX);

        final String nameSuffix;

        Source(String nameSuffix) {
            this.nameSuffix = nameSuffix;
        }
    }

    private final SavedFiles files;
    private final String nameSuffix;
    private final List<Extent> extents;
    private final boolean isPending;
    private final IntervalSet overwritten = new IntervalSet();

    /** @param extents the result of {@link #listExtents} */
    MutationSaver(SavedFiles files, long arcId, long fileId, Source source, List<Extent> extents, boolean isPending) {
        this.files = files;
        this.nameSuffix = "-arc" + arcId + "-" + fileId + source.nameSuffix;
        this.extents = extents;
        this.isPending = isPending;
    }

    /** Returns the extents of the arc in the state of a replica and in {@code topology}, which differ during or after a lost split. */
    static List<Extent> listExtents(long arcId, @Nullable Extent replicaExtent, @Nullable Topology topology) {
        Placement placement = topology == null ? null : topology.findPlacement(arcId);
        return Stream.concat(
                        Stream.ofNullable(replicaExtent),
                        Stream.ofNullable(placement).map(placed -> placed.arc().extent()))
                .toList();
    }

    /** Returns whether {@code name} is that of a file of {@code arcId} with the source {@link Source#OWN_LOG}. */
    static boolean isOwnLogFile(String name, long arcId) {
        return name.matches("(writes|edits|superseded|unordered)-arc" + arcId + "-\\d+");
    }

    /** {@code mutations} are in log order, and precede those of all earlier calls. */
    void saveEarlierMutations(List<LoggedMutation> mutations) throws IOException {
        saveEarlierMutations(mutations, this::mayWriteOtherArc);
    }

    /** {@code isUnordered} selects the mutations for the file "unordered". */
    void saveEarlierMutations(List<LoggedMutation> mutations, Predicate<Mutation> isUnordered) throws IOException {
        List<SavedFiles.Line> puts = new ArrayList<>();
        List<SavedFiles.Line> edits = new ArrayList<>();
        List<SavedFiles.Line> superseded = new ArrayList<>();
        List<SavedFiles.Line> unordered = new ArrayList<>();
        for (LoggedMutation logged : mutations.reversed()) {
            Mutation mutation = logged.mutation();
            if (mutation.kind() == Mutation.Kind.CHECK) {
                continue;
            }
            Interval later = overwritten.findContaining(mutation.position());
            if (later != null && later.encloses(mutation.getInterval())) {
                superseded.add(createLine(logged));
            } else if (isUnordered.test(mutation)) {
                unordered.add(createLine(logged));
            } else {
                (mutation.kind() == Mutation.Kind.PUT ? puts : edits).add(createLine(logged));
            }
            if (mutation.kind() != Mutation.Kind.PATCH) {
                overwritten.add(mutation.getInterval());
            }
        }
        files.appendLines("writes" + nameSuffix, isPending, puts);
        files.appendLines("edits" + nameSuffix, isPending, edits);
        files.appendLines("superseded" + nameSuffix, isPending, superseded);
        files.appendLines("unordered" + nameSuffix, isPending, unordered);
    }

    /** Deletes the pending files of this saver, which are incomplete after a failure. */
    void deletePendingFiles() throws IOException {
        files.deleteFiles(
                /* isPending= */ true, name -> name.endsWith(nameSuffix) && !DocumentSaver.isDocumentFile(name));
    }

    boolean hasExtent() {
        return !extents.isEmpty();
    }

    boolean mayWriteOtherArc(Mutation mutation) {
        Interval interval = mutation.getInterval();
        return mutation.kind() == Mutation.Kind.DELETE_SUBTREE
                ? extents.isEmpty() || !extents.stream().allMatch(extent -> extent.encloses(interval))
                : !extents.isEmpty() && extents.stream().noneMatch(extent -> extent.overlaps(interval));
    }

    private static SavedFiles.Line createLine(LoggedMutation logged) {
        Mutation mutation = logged.mutation();
        SavedFiles.Origin origin = logged.origin();
        Position position = mutation.position();
        return switch (mutation.kind()) {
            case PUT -> new SavedFiles.Line(position, "document", mutation.json(), origin, logged.expiresAt());
            case PATCH -> new SavedFiles.Line(position, "patch", mutation.json(), origin, logged.expiresAt());
            case DELETE -> new SavedFiles.Line(position, "delete", "\"document\"".getBytes(UTF_8), origin);
            case DELETE_SUBTREE -> new SavedFiles.Line(position, "delete", "\"subtree\"".getBytes(UTF_8), origin);
            case CHECK -> throw new IllegalArgumentException("the check of " + position + " has no saved form");
        };
    }
}
