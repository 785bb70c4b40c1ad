package io.arcstore.node.expiry;

import io.arcstore.node.change.ExpiryRows;
import io.arcstore.node.change.ExpiryState;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.RestartableTimer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps an {@link ArcExpirer} for each arc that this node leads and that has had an expiry time. One without a due row logs and sends nothing. */
public final class ExpiryService {
    /** The periodic work of an idle node is less frequent than a second, but more than this. */
    private static final long MAX_TIMER_SECONDS = 4;

    private final WriteServices services;
    private final ExpiryWriter writer;
    private final RestartableTimer timer;
    private final Map<Long, ArcExpirer> expirersByArcId = new HashMap<>();

    /** {@code activityListener} runs when the node deletes documents. */
    public ExpiryService(WriteServices services, PageActivity pages, Runnable activityListener) {
        this.services = services;
        this.writer = new ExpiryWriter(services, pages, activityListener);
        this.timer = new RestartableTimer(services.context().scheduler(), this::runMaintenance);
    }

    public void runMaintenance() {
        expirersByArcId.values().removeIf(expirer -> !expirer.isCurrent());
        boolean hasAudit = expirersByArcId.values().stream().anyMatch(ArcExpirer::isAuditing);
        long nextSecond = ExpiryRows.NO_ROW;
        for (ArcReplica replica : services.replicas().getAll()) {
            ArcStateMachine machine = replica.findMachine();
            ExpiryState state = machine == null || !machine.usesChangeSets()
                    ? null
                    : machine.getExpiry().findState();
            ArcLeader leader = state == null ? null : services.leaders().findLeader(replica);
            if (state != null && leader != null) {
                ArcExpirer expirer = expirersByArcId.computeIfAbsent(
                        replica.getArcId(), _ -> new ArcExpirer(services.context(), writer, leader));
                nextSecond = Math.min(nextSecond, expirer.startDueScan());
                expirer.startDueAudit(state, !hasAudit);
                hasAudit |= expirer.isAuditing();
            }
        }
        long nowMillis = services.context().scheduler().getWallClockMillis();
        if (nextSecond <= TimeUnit.MILLISECONDS.toSeconds(nowMillis) + MAX_TIMER_SECONDS) {
            timer.start(TimeUnit.MILLISECONDS.toNanos(Math.max(1, TimeUnit.SECONDS.toMillis(nextSecond) - nowMillis)));
        }
    }
}
