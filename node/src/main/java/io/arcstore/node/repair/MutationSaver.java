package io.arcstore.node.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.protocol.Mutation;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Saves logged mutations of one arc, newest first. The file "writes" gets the last put of each coordinate that no later mutation
 * deletes. The file "edits" gets the patches and deletes, which {@code import} cannot express. The file "superseded" gets all other
 * mutations, since the write that supersedes one may have been refused. The deletes, then the puts and then the patches have the
 * effect of all mutations in log order.
 */
final class MutationSaver {
    private final SavedFiles files;
    private final String nameSuffix;
    private final boolean isPending;
    private final IntervalSet overwritten = new IntervalSet();

    MutationSaver(SavedFiles files, long arcId, long fileId, boolean isPending) {
        this.files = files;
        this.nameSuffix = "-arc" + arcId + "-" + fileId;
        this.isPending = isPending;
    }

    /** {@code mutations} are in log order, and precede those of all earlier calls. */
    void saveEarlierMutations(List<Mutation> mutations) throws IOException {
        List<SavedFiles.Line> puts = new ArrayList<>();
        List<SavedFiles.Line> edits = new ArrayList<>();
        List<SavedFiles.Line> superseded = new ArrayList<>();
        for (Mutation mutation : mutations.reversed()) {
            if (mutation.kind() == Mutation.Kind.CHECK) {
                continue;
            }
            Interval later = overwritten.findContaining(mutation.position());
            if (later != null && later.encloses(mutation.getInterval())) {
                superseded.add(createLine(mutation));
            } else {
                (mutation.kind() == Mutation.Kind.PUT ? puts : edits).add(createLine(mutation));
            }
            if (mutation.kind() != Mutation.Kind.PATCH) {
                overwritten.add(mutation.getInterval());
            }
        }
        files.appendLines("writes" + nameSuffix, isPending, puts);
        files.appendLines("edits" + nameSuffix, isPending, edits);
        files.appendLines("superseded" + nameSuffix, isPending, superseded);
    }

    private static SavedFiles.Line createLine(Mutation mutation) {
        Position position = mutation.position();
        return switch (mutation.kind()) {
            case PUT -> new SavedFiles.Line(position, "document", mutation.json());
            case PATCH -> new SavedFiles.Line(position, "patch", mutation.json());
            case DELETE -> new SavedFiles.Line(position, "delete", "\"document\"".getBytes(UTF_8));
            case DELETE_SUBTREE -> new SavedFiles.Line(position, "delete", "\"subtree\"".getBytes(UTF_8));
            case CHECK -> throw new IllegalArgumentException("the check of " + position + " has no saved form");
        };
    }
}
