package io.arcstore.verification.faults;

import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws the calls on one root: a profile, a billing document, and orders with items. An ordinary root has 12 orders,
 * so that calls conflict. A giant root appends orders, and its calls span the arcs that it is split into.
 */
final class CallGenerator {
    private final RootHistory root;
    private final RandomGenerator random;

    CallGenerator(RootHistory root, RandomGenerator random) {
        this.root = root;
        this.random = random;
    }

    List<SubringQuery> createPageRead() {
        return List.of(
                SubringQuery.ofDocument(resolvePath("profile")),
                SubringQuery.ofDescendants(resolvePath("orders"), 1, 10, true),
                SubringQuery.ofDocument(resolvePath("billing")));
    }

    List<SubringQuery> drawRead() {
        int percentile = random.nextInt(100);
        if (percentile < 50) {
            return createPageRead();
        }
        if (percentile < 75) {
            return List.of(SubringQuery.ofDocument(drawCoordinate()));
        }
        if (percentile < 85) {
            return List.of(SubringQuery.ofDocument(drawCoordinate()), SubringQuery.ofDocument(drawCoordinate()));
        }
        if (percentile < 95) {
            int afterId = drawOrderId() - 1;
            return List.of(
                    SubringQuery.ofDescendants(resolvePath("orders"), random.nextInt(1, 4), 8, random.nextBoolean())
                            .withBounds(Integer.toString(afterId), Integer.toString(afterId + random.nextInt(2, 40))));
        }
        return List.of(SubringQuery.ofDescendants(root.getCoordinate(), 8, 20, random.nextBoolean()));
    }

    List<Mutation> drawWrite() {
        int percentile = random.nextInt(100);
        if (percentile < 20) {
            int orderId = root.isGiant() ? root.allocateOrderId() : drawOrderId();
            return List.of(
                    Mutation.put(resolvePath("orders/" + orderId), root.createValue()),
                    Mutation.put(resolvePath("billing"), root.createValue()),
                    Mutation.put(resolvePath("profile"), root.createValue()));
        }
        if (random.nextInt(root.isGiant() ? 3_000 : 60) == 0) {
            return List.of(
                    Mutation.deleteRecursive(random.nextBoolean() ? root.getCoordinate() : resolvePath("orders")));
        }
        return Stream.generate(this::drawMutation)
                .limit(percentile < 40 ? random.nextInt(2, 5) : 1)
                .toList();
    }

    Mutation drawPut() {
        return Mutation.put(drawCoordinate(), root.createValue());
    }

    String drawCoordinate() {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> resolvePath("profile");
            case 3 -> resolvePath("billing");
            case 4 -> root.getCoordinate();
            case 5 -> resolvePath("orders/" + drawOrderId() + "/items/1");
            default -> resolvePath("orders/" + drawOrderId());
        };
    }

    Mutation drawMutation() {
        return switch (random.nextInt(12)) {
            case 0, 1 -> Mutation.patch(drawCoordinate(), root.createPatch());
            case 2 -> Mutation.delete(drawCoordinate());
            case 3 -> Mutation.deleteRecursive(resolvePath("orders/" + drawOrderId()));
            case 4, 5 -> addCondition(drawPut());
            case 6 -> addCondition(Mutation.check(drawCoordinate()));
            case 7 -> addCondition(Mutation.delete(drawCoordinate()));
            default -> drawPut();
        };
    }

    private Mutation addCondition(Mutation mutation) {
        long version = root.getObservedVersion(mutation.coordinate());
        return version == 0 || random.nextInt(4) == 0 ? mutation.withIfAbsent() : mutation.withIfVersion(version);
    }

    private int drawOrderId() {
        int lastOrderId = root.getLastOrderId();
        return lastOrderId - random.nextInt(random.nextBoolean() ? 12 : lastOrderId);
    }

    /** Interns the coordinate, because the history retains it for every call. */
    private String resolvePath(String path) {
        return (root.getCoordinate() + "/" + path).intern();
    }
}
