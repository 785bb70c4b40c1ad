package io.arcstore.verification.limits;

import io.arcstore.model.Limits;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws valid calls that reach the limits on documents, patches, batches, coordinates, subrings and replies. They use
 * one root of up to 36 MiB: five documents of the maximum size, and a full batch of items with maximum coordinates.
 * Every written value is unique. It is thread-safe.
 */
public final class MaximumCalls {
    private static final int DOCUMENTS_PER_BATCH = Limits.MAX_BATCH_BYTES / Limits.MAX_DOCUMENT_BYTES;
    private static final int DOCUMENT_COUNT = DOCUMENTS_PER_BATCH + 1;
    private static final int ITEM_COUNT = Limits.MAX_BATCH_OPERATIONS;

    /** In this order, each write succeeds on any content of the root. */
    public enum WriteKind {
        DELETE_SUBTREE,
        PUT_DOCUMENT,
        PUT_DOCUMENTS,
        PUT_ITEMS,
        PATCH_DOCUMENT,
        PATCH_DOCUMENTS,
        /** A small request whose result has the maximum size of a batch. */
        PATCH_DOCUMENT_IDS,
        PATCH_ITEMS
    }

    /** All but the first select more than a reply holds. */
    public enum ReadKind {
        READ_DOCUMENT,
        READ_DOCUMENTS,
        READ_ITEMS,
        READ_SUBRINGS
    }

    private final String root;
    private final List<String> documents;
    private final List<String> items;
    private final AtomicInteger lastValueId = new AtomicInteger();

    /** {@code root} has two segments. */
    public MaximumCalls(String root) {
        this.root = root;
        this.documents = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(index -> root + "/documents/" + index)
                .toList();
        this.items = IntStream.range(0, ITEM_COUNT)
                .mapToObj(index -> root + "/items/" + index + "/x".repeat(Limits.MAX_COORDINATE_SEGMENTS - 4))
                .map(prefix -> prefix + "x".repeat(Limits.MAX_COORDINATE_BYTES - prefix.length()))
                .toList();
    }

    public List<Mutation> drawWrite(RandomGenerator random) {
        return drawWrite(WriteKind.values()[random.nextInt(WriteKind.values().length)], random);
    }

    public List<Mutation> drawWrite(WriteKind kind, RandomGenerator random) {
        Padding padding = random.nextBoolean() ? Padding.TEXT : Padding.TREE;
        List<String> batch = documents.subList(0, DOCUMENTS_PER_BATCH);
        return switch (kind) {
            case DELETE_SUBTREE ->
                List.of(Mutation.deleteRecursive(root + (random.nextBoolean() ? "/documents" : "/items")));
            case PUT_DOCUMENT -> createMutations(Mutation::put, List.of(drawElement(documents, random)), padding);
            case PUT_DOCUMENTS -> createMutations(Mutation::put, batch, padding);
            case PUT_ITEMS -> createMutations(Mutation::put, items, Padding.BATCH_SHARE);
            case PATCH_DOCUMENT -> createMutations(Mutation::patch, List.of(drawElement(batch, random)), Padding.TREE);
            case PATCH_DOCUMENTS -> createMutations(Mutation::patch, batch, Padding.TREE);
            case PATCH_DOCUMENT_IDS ->
                batch.stream()
                        .map(coordinate ->
                                Mutation.patch(coordinate, Padding.createIdPatch(lastValueId.incrementAndGet())))
                        .toList();
            case PATCH_ITEMS -> createMutations(Mutation::patch, items, Padding.BATCH_SHARE);
        };
    }

    public List<SubringQuery> drawRead(RandomGenerator random) {
        return drawRead(ReadKind.values()[random.nextInt(ReadKind.values().length)], random);
    }

    public List<SubringQuery> drawRead(ReadKind kind, RandomGenerator random) {
        return switch (kind) {
            case READ_DOCUMENT -> List.of(SubringQuery.ofDocument(drawElement(documents, random)));
            case READ_DOCUMENTS -> List.of(selectDescendants("documents", random.nextBoolean()));
            case READ_ITEMS -> List.of(selectDescendants("items", random.nextBoolean()));
            case READ_SUBRINGS ->
                Stream.generate(() -> random.nextInt(20) == 0
                                ? SubringQuery.ofDocument(drawElement(documents, random))
                                : selectDescendants("items", false)
                                        .withBounds(Integer.toString(random.nextInt(ITEM_COUNT)), null)
                                        .withLimit(ITEM_COUNT / Limits.MAX_SUBRINGS))
                        .limit(Limits.MAX_SUBRINGS)
                        .toList();
        };
    }

    /** Returns queries that together select every document, in order, and of which each fits in one reply. */
    public List<SubringQuery> listCoveringQueries() {
        SubringQuery allItems = selectDescendants("items", false);
        return Stream.concat(
                        documents.stream().map(SubringQuery::ofDocument),
                        Stream.of(
                                allItems.withBounds(null, Integer.toString(ITEM_COUNT / 2)),
                                allItems.withBounds(Integer.toString(ITEM_COUNT / 2 - 1), null)))
                .toList();
    }

    private SubringQuery selectDescendants(String collection, boolean isDescending) {
        return SubringQuery.ofDescendants(
                root + "/" + collection, Limits.MAX_COORDINATE_SEGMENTS, ITEM_COUNT, isDescending);
    }

    private List<Mutation> createMutations(
            BiFunction<String, String, Mutation> factory, List<String> coordinates, Padding padding) {
        return coordinates.stream()
                .map(coordinate -> factory.apply(coordinate, padding.createValue(lastValueId.incrementAndGet())))
                .toList();
    }

    private static String drawElement(List<String> coordinates, RandomGenerator random) {
        return coordinates.get(random.nextInt(coordinates.size()));
    }
}
