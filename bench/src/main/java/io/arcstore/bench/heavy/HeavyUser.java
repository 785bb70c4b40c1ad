package io.arcstore.bench.heavy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Threads that repeat one expensive request without a pause, on roots of their own. */
enum HeavyUser {
    NONE(0),
    /** Depth 1 and limit 10 above a million documents at {@code orders/N/detail}, which selects none of them. */
    DEEP_SCAN(4),
    /** 1,000 orders of one seller per reply. */
    SELLER_SCAN(4),
    /** Replies of 12 MiB. */
    LARGE_READ(32),
    /** Puts of 4 MiB. */
    LARGE_WRITE(8),
    /** Small patches of one document of 4 MiB. */
    PATCH(200),
    /** HTTP clients that request 12 MiB and read none of it. */
    STALLED_READ(22);

    private static final String DEEP_ROOT = "bench_heavy_sellers/deep";
    private static final String SELLER_ROOT = "bench_heavy_sellers/large";
    private static final String PATCHED_DOCUMENT = "bench_heavy_files/patched";
    private static final int DEEP_DOCUMENT_COUNT = 1_000_000;
    private static final int SELLER_ORDER_COUNT = 20_000;
    private static final int BATCH_LENGTH = 1000;
    private static final List<Subring> ALL_ORDERS = List.of(Subring.of("orders").withLimit(SELLER_ORDER_COUNT));

    final int threadCount;

    /** Holds the document, so that only a run that needs it creates it. */
    private static final class Large {
        static final byte[] DOCUMENT = createDocument(Limits.MAX_DOCUMENT_BYTES - 1024, 0);
    }

    HeavyUser(int threadCount) {
        this.threadCount = threadCount;
    }

    void loadDocuments(ArcstoreClient client) {
        switch (this) {
            case NONE, LARGE_WRITE -> {}
            case DEEP_SCAN ->
                loadUnlessPresent(
                        client,
                        DEEP_DOCUMENT_COUNT,
                        index -> Operation.put(DEEP_ROOT + "/orders/" + index + "/detail", createDocument(32, index)));
            case SELLER_SCAN, LARGE_READ, STALLED_READ ->
                loadUnlessPresent(
                        client,
                        SELLER_ORDER_COUNT,
                        index -> Operation.put(SELLER_ROOT + "/orders/" + index, createDocument(1024, index)));
            case PATCH -> client.put(PATCHED_DOCUMENT, Large.DOCUMENT);
        }
    }

    void sendRequest(Target target, int threadIndex) throws IOException, InterruptedException {
        switch (this) {
            case NONE -> {}
            case DEEP_SCAN ->
                target.readSubrings(DEEP_ROOT, List.of(Subring.of("orders").withLimit(10)));
            case SELLER_SCAN ->
                target.readSubrings(SELLER_ROOT, List.of(Subring.of("orders").withLimit(1000)));
            case LARGE_READ -> target.readSubrings(SELLER_ROOT, ALL_ORDERS);
            case LARGE_WRITE -> target.putDocument("bench_heavy_files/" + threadIndex, Large.DOCUMENT);
            case PATCH -> target.patchDocument(PATCHED_DOCUMENT, ("{\"patcher\":" + threadIndex + "}").getBytes(UTF_8));
            case STALLED_READ -> {
                try (Socket _ = ((HttpTarget) target).startRead(SELLER_ROOT, ALL_ORDERS)) {
                    Thread.sleep(Long.MAX_VALUE);
                }
            }
        }
    }

    private static void loadUnlessPresent(ArcstoreClient client, int documentCount, IntFunction<Operation> createPut) {
        if (client.get(createPut.apply(documentCount - 1).coordinate()).isEmpty()) {
            for (int start = 0; start < documentCount; start += BATCH_LENGTH) {
                client.batch(IntStream.range(start, start + BATCH_LENGTH)
                        .mapToObj(createPut)
                        .toList());
            }
        }
    }

    private static byte[] createDocument(int byteCount, long seed) {
        byte[] content = new byte[byteCount / 2 - 6];
        new Random(seed).nextBytes(content);
        return ("{\"text\":\"" + HexFormat.of().formatHex(content) + "\"}").getBytes(UTF_8);
    }
}
