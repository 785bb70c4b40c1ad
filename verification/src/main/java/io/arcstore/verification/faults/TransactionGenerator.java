package io.arcstore.verification.faults;

import io.arcstore.model.json.FieldPredicate;
import io.arcstore.verification.history.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws the writes and transactions of one {@link RootGroup}. Each ends with its receipts. */
record TransactionGenerator(RootGroup group, RandomGenerator random) {
    private static final String COUNTER_MEMBER = "count";

    /** The amounts of increments rarely repeat, so a sum identifies those that it includes. */
    private static final int MAX_AMOUNT = 100_000;

    RootHistory drawRoot() {
        return group.getRoots().get(random.nextInt(group.getRoots().size()));
    }

    List<Mutation> drawBatch() {
        RootHistory root = drawRoot();
        return addReceipts(Stream.generate(() -> drawMutation(root))
                .limit(random.nextInt(1, 4))
                .toList());
    }

    List<Mutation> drawTransaction() {
        return switch (random.nextInt(8)) {
            case 0, 1, 2 -> addReceipts(drawCheckout());
            case 3, 4 ->
                group.getRoots().stream()
                        .flatMap(root -> Stream.of(drawCounter(root), drawCoordinate(root)))
                        .map(Mutation::get)
                        .toList();
            case 5 -> addReceipts(drawWriteSkew());
            default ->
                addReceipts(Stream.generate(() -> drawMutation(drawRoot()))
                        .limit(random.nextInt(2, 6))
                        .toList());
        };
    }

    private List<Mutation> drawCheckout() {
        RootHistory seller = group.getRoots().getFirst();
        RootHistory shopper =
                group.getRoots().get(random.nextInt(1, group.getRoots().size()));
        List<Mutation> mutations = new ArrayList<>(List.of(
                drawIncrement(seller.getCoordinate() + "/stock"),
                createOrder(seller),
                Mutation.put(seller.getCoordinate() + "/billing", seller.createValue()),
                createOrder(shopper)));
        Collections.shuffle(mutations, random);
        if (random.nextBoolean()) {
            // The intents of concurrent checkouts form a chain on a second counter.
            mutations.addAll(
                    0,
                    List.of(
                            drawIncrement(seller.getCoordinate() + "/stock"),
                            drawIncrement(group.getRoots().getLast().getCoordinate() + "/stock")));
        }
        return mutations;
    }

    /** Two of these have no serial order if each gets the document that the other writes, and misses that write. */
    private List<Mutation> drawWriteSkew() {
        RootHistory written = drawRoot();
        return List.of(
                Mutation.get(drawRoot().getCoordinate() + "/profile"),
                Mutation.put(written.getCoordinate() + "/profile", written.createValue()));
    }

    private Mutation drawMutation(RootHistory root) {
        Mutation mutation = switch (random.nextInt(40)) {
            case 0 -> Mutation.deleteRecursive(root.getCoordinate() + "/orders");
            case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 -> drawIncrement(drawCounter(root));
            case 11, 12, 13, 14 -> Mutation.get(drawCounter(root));
            case 15, 16 -> Mutation.check(drawCounter(root)).withPredicate(drawPredicate());
            default -> new CallGenerator(root, random).drawMutation();
        };
        boolean isUnconditional = !mutation.ifAbsent() && mutation.ifVersion() == 0;
        return isUnconditional && random.nextInt(12) == 0 ? mutation.withPredicate(drawPredicate()) : mutation;
    }

    private Mutation drawIncrement(String coordinate) {
        int amount = random.nextInt(-MAX_AMOUNT, MAX_AMOUNT);
        return Mutation.increment(
                coordinate, new Mutation.Increment(COUNTER_MEMBER, amount, 0, 5 * MAX_AMOUNT, random.nextInt(8) > 0));
    }

    private Mutation.Predicate drawPredicate() {
        FieldPredicate.Operator[] operators = FieldPredicate.Operator.values();
        return random.nextInt(4) == 0
                ? Mutation.Predicate.DOCUMENT_EXISTS
                : new Mutation.Predicate(
                        COUNTER_MEMBER, operators[random.nextInt(operators.length)], random.nextInt(5 * MAX_AMOUNT));
    }

    private String drawCounter(RootHistory root) {
        return random.nextInt(4) == 0 ? drawCoordinate(root) : root.getCoordinate() + "/stock";
    }

    private String drawCoordinate(RootHistory root) {
        return new CallGenerator(root, random).drawCoordinate();
    }

    private static Mutation createOrder(RootHistory root) {
        return Mutation.put(root.getCoordinate() + "/orders/" + root.allocateOrderId(), root.createValue())
                .withIfAbsent();
    }

    private List<Mutation> addReceipts(List<Mutation> mutations) {
        return Stream.concat(mutations.stream(), group.createReceipts(mutations).stream())
                .toList();
    }
}
