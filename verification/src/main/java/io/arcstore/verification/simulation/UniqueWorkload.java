package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.IndexQuery;
import io.arcstore.verification.history.Logins;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Coverage;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * Contends for a few values of a unique index, with puts, deletes and transactions that exchange them. Its look-ups are recorded in the history,
 * and no transaction of gets may show a value twice once the index is ready.
 */
final class UniqueWorkload {
    static final IndexDefinition DEFINITION = new IndexDefinition(
            "logins",
            "users/*/logins/*",
            IndexDefinition.Scope.GLOBAL,
            /* isUnique= */ true,
            List.of("/" + Logins.MEMBER));

    private static final int VALUE_COUNT = 4;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final List<String> coordinates;

    /** Whether the values can repeat before the index is ready, which may fail its build. */
    private final boolean startsWithDuplicates;

    private boolean hasTransactions;
    private boolean hasBeenReady;
    private int writeCount;
    private int activeLoopCount;
    private boolean isStopped;

    UniqueWorkload(SimulatedCluster cluster, List<String> roots, RandomSource random) {
        this.cluster = cluster;
        this.random = random;
        this.coordinates = roots.stream()
                .limit(3)
                .flatMap(root -> Stream.of(root + "/logins/1", root + "/logins/2"))
                .toList();
        this.startsWithDuplicates = random.drawChance(0.2);
    }

    void start(List<SimulatedClient> clients, boolean sendsTransactions) {
        hasTransactions = sendsTransactions;
        for (int count = random.nextInt(2, 4); count > 0; count--) {
            activeLoopCount++;
            scheduleCall(random.drawElement(clients));
        }
    }

    void stop() {
        isStopped = true;
        cluster.waitUntil("all calls on logins have ended", () -> activeLoopCount == 0);
    }

    /** Each value that a document has must be found and refused, and any other one accepted. The cluster is healthy and has no load. */
    void checkValues() {
        Index index = cluster.getTopology().getCluster().getIndexCatalog().findIndex(DEFINITION.name());
        if (index == null || index.failure() != null) {
            if (index != null && !hasAcceptedLoss() && (hasBeenReady || !startsWithDuplicates)) {
                throw new AssertionError("the unique index has failed without a duplicate: " + index.failure());
            }
            return;
        }
        SimulatedClient client = cluster.createClient();
        List<Document> logins = client.awaitExport().stream()
                .filter(document -> coordinates.contains(document.getPath()))
                .toList();
        Logins.checkUnique(logins.stream().map(Document::getJson).toList());
        String spare = coordinates.getFirst() + "0";
        for (int value = 0; value < VALUE_COUNT; value++) {
            int expectedValue = value;
            List<String> holders = logins.stream()
                    .filter(document -> Logins.getValue(document.getJson()) == expectedValue)
                    .map(Document::getPath)
                    .toList();
            List<String> found = new SelectiveReader(cluster, client)
                            .queryUnrecordedPage(IndexQuery.ofGlobal(DEFINITION.name(), value))
                            .awaitValue()
                            .documents()
                            .stream()
                            .map(Document::getPath)
                            .toList();
            ErrorCode code = client.write(List.of(createPut(spare, value)))
                    .awaitCompletion()
                    .findErrorCode();
            if (!found.equals(holders) || code != (holders.isEmpty() ? null : ErrorCode.UNIQUE_VIOLATION)) {
                throw new AssertionError(holders + " have the value " + value + ", but the index finds " + found
                        + ", and another put gets " + code);
            }
        }
    }

    private void scheduleCall(SimulatedClient client) {
        client.getProcess().getLoop().post(random.drawLogUniform(MILLISECOND, 300 * MILLISECOND), () -> {
            if (isStopped) {
                activeLoopCount--;
            } else {
                sendCall(client).addListener(() -> scheduleCall(client));
            }
        });
    }

    private Reply<?> sendCall(SimulatedClient client) {
        Index index = cluster.getTopology().getCluster().getIndexCatalog().findIndex(DEFINITION.name());
        hasBeenReady |= index != null && index.getState() == Index.State.READY;
        boolean canSpanRoots = hasTransactions && cluster.getTopology().isEnabled(Feature.CHANGE_SETS);
        int percentile = random.nextInt(100);
        if (percentile < 25 && hasBeenReady) {
            return new SelectiveReader(cluster, client)
                    .lookUpLogin(DEFINITION.name(), random.nextInt(VALUE_COUNT), coordinates);
        } else if (percentile < 40 && hasBeenReady && canSpanRoots) {
            return readAllLogins(client);
        } else if (percentile < 70 && canSpanRoots) {
            return client.executeTransaction(
                    Stream.generate(this::drawMutation)
                            .limit(random.nextInt(2, 4))
                            .toList(),
                    null);
        }
        return client.write(List.of(drawMutation()));
    }

    private Reply<WriteResult> readAllLogins(SimulatedClient client) {
        Reply<WriteResult> reply = client.executeTransaction(
                coordinates.stream().map(Mutation::get).toList(), null);
        reply.addListener(() -> {
            WriteResult result = reply.findValue();
            if (result != null && !hasAcceptedLoss()) {
                Logins.checkUnique(result.results().stream()
                        .map(found -> ((OperationResult.FoundDocument) found).json())
                        .toList());
                cluster.getEnvironment().coverage().increment("unique_snapshots_checked");
            }
        });
        return reply;
    }

    private Mutation drawMutation() {
        int offset = random.nextInt(coordinates.size());
        String coordinate = coordinates.get(offset);
        int value = hasBeenReady || startsWithDuplicates ? random.nextInt(VALUE_COUNT) : offset;
        return switch (random.nextInt(10)) {
            case 0, 1 -> Mutation.delete(coordinate);
            case 2 -> Mutation.deleteRecursive(coordinate.substring(0, coordinate.lastIndexOf('/')));
            default -> createPut(coordinate, value);
        };
    }

    private Mutation createPut(String coordinate, int value) {
        return Mutation.put(coordinate, Logins.formatLogin(value, ++writeCount));
    }

    /** A loss can bring back a value that another document has taken since. */
    private boolean hasAcceptedLoss() {
        Coverage coverage = cluster.getEnvironment().coverage();
        return !hasTransactions || coverage.getCount("log_losses_accepted") + coverage.getCount("salvages") > 0;
    }
}
