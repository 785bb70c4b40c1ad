package io.arcstore.model.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Topology;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Times the plan for growing from 920 to 1,000 nodes. It runs only when it is selected with {@code -Dtest}. */
class PlannerBenchmark {
    @Test
    void printPlanningTime() {
        ClusterModel cluster = new ClusterModel(920, 4).fillLikeCustomer(new Random(1));
        cluster.members.addAll(ClusterModel.createMembers(920, 1000, 4));
        Topology topology = cluster.getTopology();

        for (int run = 0; run < 10; run++) {
            long startNanos = System.nanoTime();
            Plan plan = Planner.plan(topology, PlanInput.ofLoads(cluster.loads));
            double elapsedMillis = (System.nanoTime() - startNanos) / 1e6;

            assertThat(plan.moves()).isNotEmpty();
            System.out.printf(
                    "%d arcs, %d moves, %.0f ms%n",
                    cluster.placements.size(), plan.moves().size(), elapsedMillis);
        }
    }
}
