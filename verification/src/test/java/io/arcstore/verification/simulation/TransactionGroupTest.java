package io.arcstore.verification.simulation;

import static io.arcstore.protocol.Mutation.ANY_VERSION;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Mutation.Kind;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent writes that span the partitions of one root, and therefore share transactions. */
class TransactionGroupTest {
    private static final String SELLER = "sellers/7";
    private static final String SUMMARY = SELLER + "/summary";

    @Test
    @LegacyWritePath
    void concurrentBatchesShareTransactionsAndKeepTheirOwnVersions() {
        SimulatedCluster cluster = startSplitCluster(1);
        SimulatedClient client = cluster.createClient();
        long startIndex = getCoordinatorLogIndex(cluster);

        List<Reply<Long>> replies = IntStream.range(0, 200)
                .mapToObj(id -> client.write(List.of(createOrder(id), Mutation.put(SUMMARY, Integer.toString(id)))))
                .toList();

        List<Long> versions = replies.stream().map(Reply::awaitValue).toList();
        assertThat(versions).doesNotHaveDuplicates();
        assertThat(client.awaitJson(SUMMARY)).isEqualTo(Integer.toString(versions.indexOf(Collections.max(versions))));
        assertThat(getCoordinatorLogIndex(cluster) - startIndex).isLessThan(60);
    }

    @OnBothWritePaths
    void failedConditionAbortsOnlyItsOwnBatch() {
        SimulatedCluster cluster = startSplitCluster(1);
        SimulatedClient client = cluster.createClient();

        List<Reply<Long>> replies = IntStream.range(0, 60)
                .mapToObj(id -> client.write(List.of(
                        createOrder(id),
                        id % 3 == 0 ? Mutation.put(SUMMARY, "0").withIfAbsent() : Mutation.put(SUMMARY, "1"))))
                .toList();

        for (int id = 0; id < replies.size(); id++) {
            boolean isRefused = id % 3 == 0;
            assertThat(replies.get(id).awaitCompletion().findErrorCode())
                    .isEqualTo(isRefused ? ErrorCode.CONDITION_FAILED : null);
            assertThat(client.awaitJson(createOrder(id).coordinate()))
                    .isEqualTo(isRefused ? null : Integer.toString(id));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void groupsStayLinearizableWhenALeaderLosesPower(long seed) {
        SimulatedCluster cluster = startSplitCluster(seed);
        ClusterChecker checker = ClusterChecker.attachTo(cluster);
        SimulatedClient client = cluster.createClient();
        Random random = new Random(seed);

        for (int round = 0; round < 10; round++) {
            SimulatedNode leader = cluster.getNode(findLeader(cluster, random.nextBoolean() ? SELLER : SUMMARY));
            List<Reply<?>> replies = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                String value = Integer.toString(100 * round + index);
                Mutation insert = Mutation.put(SELLER + "/orders/" + (4 * round + random.nextInt(4)), value)
                        .withIfAbsent();
                replies.add(client.write(List.of(
                        Mutation.patch(SUMMARY, "{\"field" + index + "\":" + value + "}"),
                        insert,
                        Mutation.put(SELLER + "/billing", value))));
            }
            cluster.runFor(random.nextLong(20 * MILLISECOND));
            replies.add(client.read(List.of(SubringQuery.ofDescendants(SELLER, 2, 100, false))));
            leader.cutPower();
            leader.start();
            replies.forEach(Reply::awaitCompletion);
            checker.awaitConvergence();
        }

        checker.checkDocuments(List.of(SELLER));
        checker.checkHistory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @LegacyWritePath
    void preparesDoNotGrowWithPartitionsTimesCoordinates(boolean isRecursiveDelete) {
        String orders = "sellers/" + "k".repeat(990) + "/orders";
        SimulatedCluster cluster = WritePath.startCluster(1, ClusterConfig.of(3, 1));
        cluster.getOperator().requestStripeSplit(orders, 16).awaitValue();
        cluster.awaitHealthy();
        List<Command> commands = recordCommands(cluster);

        cluster.createClient()
                .write(IntStream.range(0, 1000)
                        .mapToObj(id -> isRecursiveDelete
                                ? Mutation.deleteRecursive(orders)
                                : Mutation.put(orders + "/" + id, "1").withIfAbsent())
                        .toList())
                .awaitValue();

        Map<Extent, Long> prepareBytes = new HashMap<>();
        for (Command command : commands) {
            if (command instanceof Command.PrepareTransaction prepare) {
                prepareBytes.put(prepare.extent(), Transactions.countBytes(prepare.writes()));
            }
        }
        assertThat(prepareBytes.values()).hasSizeGreaterThanOrEqualTo(16).allMatch(byteCount -> byteCount < 150_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @LegacyWritePath
    void groupWithCopiesHasABoundedNumberOfMutations(boolean isRecursiveDelete) {
        SimulatedCluster cluster = startSplitCluster(1);
        SimulatedClient client = cluster.createClient();
        List<Command> commands = recordCommands(cluster);
        Mutation lastMutation = isRecursiveDelete
                ? Mutation.deleteRecursive(SELLER + "/orders")
                : Mutation.delete(SELLER + "/orders/missing").withIfAbsent();
        List<Mutation> batch = IntStream.range(0, 500)
                .mapToObj(id -> id < 499 ? createOrder(id) : lastMutation)
                .toList();

        IntStream.range(0, 12).mapToObj(_ -> client.write(batch)).toList().forEach(Reply::awaitValue);

        assertThat(commands.stream()
                        .mapToInt(command -> command instanceof Command.BeginTransaction begin
                                ? begin.writes().size()
                                : 0)
                        .max())
                .hasValue(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 9})
    @LegacyWritePath
    void onePatchAtAnyIndexBoundsTheMutationsOfItsGroup(int patchingWriteIndex) {
        SimulatedCluster cluster = startSplitCluster(1);
        SimulatedClient client = cluster.createClient();
        List<Command> commands = recordCommands(cluster);

        IntStream.range(0, 12)
                .mapToObj(writeIndex -> client.write(IntStream.range(0, 500)
                        .mapToObj(id -> id == 0 && writeIndex == patchingWriteIndex
                                ? Mutation.patch(SUMMARY, "{}")
                                : createOrder(id))
                        .toList()))
                .toList()
                .forEach(Reply::awaitValue);

        assertThat(commands.stream()
                        .filter(Command.BeginTransaction.class::isInstance)
                        .map(command -> ((Command.BeginTransaction) command).writes())
                        .filter(writes -> writes.stream()
                                .anyMatch(write -> write.mutations().getFirst().kind() == Kind.PATCH))
                        .map(List::size))
                .isNotEmpty()
                .allMatch(writeCount -> writeCount <= 4);
    }

    @Test
    @LegacyWritePath
    void participantsOfUnconditionalPutsGetOnlyTheirOwnMutations() {
        SimulatedCluster cluster = startSplitCluster(1);
        SimulatedClient client = cluster.createClient();
        List<Command> commands = recordCommands(cluster);
        List<Mutation> batch = IntStream.range(0, 500)
                .mapToObj(TransactionGroupTest::createOrder)
                .toList();

        IntStream.range(0, 12).mapToObj(_ -> client.write(batch)).toList().forEach(Reply::awaitValue);

        assertThat(commands.stream()
                        .filter(Command.PrepareTransaction.class::isInstance)
                        .map(Command.PrepareTransaction.class::cast))
                .isNotEmpty()
                .allMatch(prepare -> prepare.writes().stream()
                        .flatMap(List::stream)
                        .allMatch(mutation -> prepare.extent().contains(mutation.position())));
    }

    @OnBothWritePaths
    void retriedWriteKeepsItsPositionBeforeLaterCalls() {
        SimulatedCluster cluster = startSplitCluster(1);
        Arc arc = cluster.getInspector().getArc(SELLER);
        var deletion = new io.arcstore.protocol.Mutation(
                Kind.DELETE_SUBTREE, cluster.getInspector().getPosition(SELLER), new byte[0], ANY_VERSION);

        List<Long> versions = IntStream.range(0, 20)
                .mapToObj(sequence -> new Request.Write(
                        arc.id(),
                        arc.getEpoch(),
                        new RequestId(7, sequence),
                        getCoordinatorLogIndex(cluster),
                        false,
                        true,
                        deletion.position(),
                        List.of(deletion),
                        sequence == 19 ? new CallTiming(1000, 4000) : null,
                        Request.Write.NO_DEADLINE))
                .map(write -> cluster.getOperator().callNode(findLeader(cluster, SELLER), write))
                .toList()
                .stream()
                .map(reply -> reply.awaitValue()
                        .requireType(Response.WriteResult.class)
                        .version())
                .toList();

        assertThat(versions.get(19)).isLessThan(versions.get(18));
    }

    /** Returns a list that receives the command of each entry that a leader sends from now on. */
    private static List<Command> recordCommands(SimulatedCluster cluster) {
        List<Command> commands = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof PeerMessage.Consensus(long _, RaftMessage.Append append)) {
                append.entries().stream()
                        .filter(entry -> entry.command().length > 0)
                        .forEach(entry -> commands.add(Command.CODEC.decode(entry.command())));
            }
        });
        return commands;
    }

    private static SimulatedCluster startSplitCluster(long seed) {
        SimulatedCluster cluster = WritePath.startCluster(seed, ClusterConfig.of(6, 2));
        cluster.createClient().put(SUMMARY, "{}").awaitValue();
        cluster.getOperator().requestStripeSplit(SELLER + "/orders", 2).awaitValue();
        cluster.awaitHealthy();
        return cluster;
    }

    private static Mutation createOrder(int id) {
        return Mutation.put(SELLER + "/orders/" + id, Integer.toString(id));
    }

    private static String findLeader(SimulatedCluster cluster, String coordinate) {
        return cluster.getInspector()
                .findLeader(cluster.getInspector().getArc(coordinate).id());
    }

    private static long getCoordinatorLogIndex(SimulatedCluster cluster) {
        long arcId = cluster.getInspector().getArc(SELLER).id();
        return cluster.getInspector()
                .findReplica(findLeader(cluster, SELLER), arcId)
                .getRaft()
                .getLog()
                .getLastIndex();
    }
}
