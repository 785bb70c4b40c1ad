package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.QueryPage;
import io.arcstore.verification.simulation.checks.IndexCheck;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.environment.SimulatedDocumentStore;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;

/** The base of scripts with one index of {@code /value}, on the four arcs of a checkout. After each script it must equal a full scan. */
abstract class IndexScenario extends TransactionScenario {
    static final String INDEX = "by_value";

    @AfterEach
    final void checkEntries() {
        healCluster();
        cluster.runFor(3 * SECOND);
        new IndexCheck(cluster).awaitExactEntries();
    }

    final void defineIndex(String pattern, IndexDefinition.Scope scope, boolean isUnique) {
        IndexDefinition definition = new IndexDefinition(INDEX, pattern, scope, isUnique, List.of("/value"));
        operator.callController(new ControllerRequest.CreateIndex(definition, getNanos(), ControllerRequest.ANY_EPOCH))
                .awaitValue()
                .requireType(ControllerResponse.Committed.class);
    }

    /** Returns the index once its build has ended. */
    final Index awaitBuild() {
        cluster.waitUntil("the build has ended", () -> getIndex().getState() != Index.State.BUILDING);
        client.getProcess().getRouter().adoptTopology(cluster.getTopology());
        return getIndex();
    }

    final Index getIndex() {
        return Objects.requireNonNull(
                cluster.getTopology().getCluster().getIndexCatalog().findIndex(INDEX));
    }

    final QueryPage awaitPage(IndexQuery query) {
        return new SelectiveReader(cluster, client).queryUnrecordedPage(query).awaitValue();
    }

    final List<String> listPaths(IndexQuery query) {
        return awaitPage(query).documents().stream().map(Document::getPath).toList();
    }

    /** Runs {@code trigger}, and returns once the step of a build or a sweep in the arc of {@code role} has its snapshot but no result. */
    final SimulatedDocumentStore holdStep(Role role, Runnable trigger) {
        SimulatedDocumentStore store = getDisk(role.leaderId).getStore();
        store.holdSnapshotReads();
        trigger.run();
        cluster.waitUntil("a step reads the store", () -> store.getOpenSnapshotCount() > 0);
        return store;
    }
}
