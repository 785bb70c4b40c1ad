package io.arcstore.verification.simulation;

import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.verification.simulation.checks.DerivedRows;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.List;
import java.util.Locale;

/** When the cluster of a seed enables {@link Feature#CHANGE_SETS}. */
public enum ChangeSetRollout {
    NEVER,
    /** The cluster is created with it. */
    START,
    /** A finalization enables it under load and faults. */
    SWITCH;

    private static final List<ChangeSetRollout> ROLLOUTS_BY_SEED =
            List.of(START, START, SWITCH, START, START, SWITCH, START, NEVER);

    /** It does not depend on the parity of {@code seed}, which selects the kind of an accepted loss. */
    public static ChangeSetRollout chooseForSeed(long seed) {
        return ROLLOUTS_BY_SEED.get(Math.floorMod(seed >> 1, ROLLOUTS_BY_SEED.size()));
    }

    /** Returns the option of the simulator, followed by a space. */
    String formatOption() {
        return "--change-sets " + name().toLowerCase(Locale.ROOT) + " ";
    }

    ClusterConfig configureCluster(ClusterConfig config) {
        return switch (this) {
            case NEVER -> config.withRelease(Release.MINIMUM);
            case START -> DerivedRows.addTo(config.withRelease(Release.WITH_UNFINISHED_FEATURES));
            case SWITCH -> DerivedRows.addTo(config.withRelease(Release.MINIMUM));
        };
    }

    void scheduleSwitch(AdminWorkload admin) {
        if (this == SWITCH) {
            admin.scheduleFinalization(Release.WITH_UNFINISHED_FEATURES);
        }
    }
}
