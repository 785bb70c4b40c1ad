package io.arcstore.verification.faults;

import io.arcstore.verification.faults.TransactionSender.Answer;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends transactions, batches with increments, gets and predicates, and pages to {@link RootGroup}s. Used by one thread. */
final class TransactionLoad {
    private static final int ACTIVE_GROUP_COUNT = 2;

    private final List<RecordingClient> clients;
    private final List<TransactionSender> senders = new ArrayList<>();
    private final long seed;
    private final RandomGenerator random;
    private final BooleanSupplier isRunning;
    private final Findings findings;
    private final List<RootGroup> groups = new ArrayList<>();
    private final List<RootGroup> activeGroups = new ArrayList<>();

    /** {@code gateway} gets the share of one client, unless it is null. */
    TransactionLoad(
            List<RecordingClient> clients,
            @Nullable TransactionSender gateway,
            long seed,
            BooleanSupplier isRunning,
            Findings findings) {
        this.clients = clients;
        this.seed = seed;
        this.random = new SplittableRandom(~seed);
        this.isRunning = isRunning;
        this.findings = findings;
        clients.forEach(client -> senders.add(TransactionSender.ofClient(client.client())));
        if (gateway != null) {
            senders.add(gateway);
        }
    }

    /** Returns all that have had calls. */
    List<RootGroup> getGroups() {
        return groups;
    }

    /** Sends up to {@code maxCallCount} concurrent calls to one group. */
    List<CompletableFuture<?>> sendCalls(int maxCallCount) {
        activeGroups.removeIf(RootGroup::isFull);
        while (activeGroups.size() < ACTIVE_GROUP_COUNT) {
            activeGroups.add(createGroup());
        }
        RootGroup group = drawElement(activeGroups);
        List<CompletableFuture<?>> calls = new ArrayList<>();
        while (calls.size() < maxCallCount && group.tryBeginCall()) {
            calls.add(sendRandomCall(group).whenComplete((_, _) -> group.endCall()));
        }
        return calls;
    }

    private RootGroup createGroup() {
        RootGroup group =
                new RootGroup(seed + "-group" + groups.size(), groups.size() % 3 == 1, findings::getElapsedNanos);
        groups.add(group);
        for (RootHistory root : group.getRoots()) {
            if (root.isGiant()) {
                new SplitRequester(
                                clients.getFirst().client(),
                                root.getCoordinate(),
                                () -> isRunning.getAsBoolean() && !group.isFull(),
                                findings)
                        .startSplits(new SplittableRandom(random.nextLong()));
            }
        }
        return group;
    }

    private CompletableFuture<?> sendRandomCall(RootGroup group) {
        TransactionGenerator generator = new TransactionGenerator(group, random);
        RecordingClient client = drawElement(clients);
        if (random.nextInt(3) == 0) {
            RootHistory root = generator.drawRoot();
            return client.sendRead(
                    root, random.nextBoolean() ? createPageRead(root) : new CallGenerator(root, random).drawRead());
        }
        boolean isTransaction = random.nextInt(4) > 0;
        List<Mutation> mutations = isTransaction ? generator.drawTransaction() : generator.drawBatch();
        // Only a request with receipts may have a repetition, since that can leave its outcome unknown.
        boolean hasKey = RootGroup.isReceipt(mutations.getLast().coordinate()) && random.nextInt(4) == 0;
        TransactionCall call = new TransactionCall(
                group,
                new TransactionSender.Request(mutations, isTransaction, hasKey ? "key-" + random.nextLong() : null),
                client);
        CompletableFuture<@Nullable Answer> answer = hasKey
                ? call.sendTwice(drawElement(senders), drawElement(senders), random.nextBoolean())
                : call.sendOnce(drawElement(senders));
        if (random.nextInt(3) > 0) {
            return answer;
        }
        // A part that is not visible yet is most likely immediately after the acknowledgement.
        RootHistory readRoot = group.getRoot(drawElement(mutations).coordinate());
        return answer.thenCompose(_ -> client.sendRead(readRoot, createPageRead(readRoot)));
    }

    /** In a split seller, these subrings lie in each partition that a checkout writes. */
    private static List<SubringQuery> createPageRead(RootHistory root) {
        return List.of(
                SubringQuery.ofDocument(root.getCoordinate() + "/billing"),
                SubringQuery.ofDescendants(root.getCoordinate() + "/orders", 1, 4, true),
                SubringQuery.ofDescendants(root.getCoordinate() + "/receipts", 1, 4, true),
                SubringQuery.ofDocument(root.getCoordinate() + "/stock"));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
