package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damage is found after the command that lowers the replication factor from 3 to 1 has verified the files. */
class LoweredFactorTest {
    private static final long ARC_ID = 1;

    private final FakeCluster cluster = new FakeCluster(3, 1);
    private final FakeArc arc = cluster.arcs.get(ARC_ID);

    @Test
    void noArcKeepsOnlyADamagedOwner() {
        lowerFactor();
        cluster.arcs.values().forEach(each -> each.damagedNodes.add("n2"));
        cluster.runForSeconds(60);

        assertThat(cluster.arcs.values())
                .noneMatch(each -> each.descriptor.owners().equals(List.of("n2")));
        assertThat(cluster.arcs.values())
                .anyMatch(each -> each.descriptor.owners().size() == 1);
        assertThat(cluster.getBacklogRecords()).isPositive();

        cluster.arcs.values().forEach(each -> each.damagedNodes.clear());
        cluster.runUntilBacklogIsZero();
        assertThat(cluster.arcs.values())
                .anyMatch(each -> each.descriptor.owners().equals(List.of("n2")));
    }

    @Test
    void pendingMoveIsWithdrawnUntilItsOnlyTargetIsRepaired() {
        arc.isStalled = true;
        lowerFactor();
        cluster.runUntil(() -> getTargetOwners().size() == 1);
        List<String> plannedOwners = getTargetOwners();

        arc.damagedNodes.addAll(plannedOwners);
        cluster.runForSeconds(2);
        arc.isStalled = false;
        cluster.runForSeconds(60);
        assertThat(arc.descriptor.owners()).isNotEqualTo(plannedOwners);

        arc.damagedNodes.clear();
        cluster.runUntilBacklogIsZero();
        assertThat(arc.descriptor.owners()).hasSize(1);
    }

    private void lowerFactor() {
        cluster.call(new ControllerRequest.ChangeSettings(null, null, null, 1))
                .requireType(ControllerResponse.Committed.class);
    }

    private List<String> getTargetOwners() {
        return cluster.getTopology().getPlacement(ARC_ID).getTargetOwners();
    }
}
