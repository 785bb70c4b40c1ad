package io.arcstore.controller;

import io.arcstore.model.RestoreRun;
import io.arcstore.protocol.ControllerRequest;
import java.util.ArrayList;
import java.util.List;

/** Adds, updates and removes the {@link RestoreRun}s of the topology. Each edit is idempotent. */
final class RestoreEdits {
    /** Interrupted runs stay listed, so a further one replaces the oldest. */
    private static final int MAX_RUN_COUNT = 32;

    private RestoreEdits() {}

    static void applyChange(TopologyDraft draft, ControllerRequest.RestoreChange change) {
        List<RestoreRun> current = draft.getBase().getCluster().restores();
        List<RestoreRun> runs = new ArrayList<>(current);
        switch (change) {
            case ControllerRequest.BeginRestore(RestoreRun run, long _) -> {
                if (runs.stream().noneMatch(other -> other.nonce() == run.nonce())) {
                    runs.removeIf(run::overlaps);
                    runs.add(run.withProgress(draft.getEpoch(), run.completed()));
                }
            }
            case ControllerRequest.RecordRestoreProgress progress ->
                runs.replaceAll(
                        run -> run.id() == progress.id() ? run.withProgress(run.id(), progress.completed()) : run);
            case ControllerRequest.EndRestore(long id) -> runs.removeIf(run -> run.id() == id);
        }
        if (runs.stream().anyMatch(run -> run.completed().size() > RestoreRun.MAX_COMPLETED_INTERVALS)) {
            throw AdminEdits.createRefusal(
                    "completed has more than " + RestoreRun.MAX_COMPLETED_INTERVALS + " intervals");
        }
        if (runs.size() > MAX_RUN_COUNT) {
            runs.removeFirst();
        }
        if (!runs.equals(current)) {
            draft.editCluster(cluster -> cluster.restores = List.copyOf(runs));
        }
    }
}
