package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Writes, deletes and verifies roots of 512 KiB that LZ4 cannot compress. */
final class IncompressibleRoots implements AutoCloseable {
    static final int DOCUMENTS_PER_ROOT = 32;

    private static final int RANDOM_BYTES_PER_DOCUMENT = 12 << 10;

    private final ArcstoreClient client;
    private final Deque<Integer> storedRoots = new ArrayDeque<>();
    private int nextRoot;

    IncompressibleRoots(TestCluster cluster) throws IOException {
        client = cluster.connect();
    }

    int getRootCount() {
        return storedRoots.size();
    }

    void addUntilDiskFull() {
        boolean isStored = true;
        while (isStored) {
            isStored = tryAddRoot();
        }
    }

    /** Waits whenever the disk is full. */
    void addRoots(int count) {
        for (int index = 0; index < count; index++) {
            TestCluster.waitUntil("a write is accepted", this::tryAddRoot);
        }
    }

    void deleteOldestRoots(int count) {
        for (int index = 0; index < count; index++) {
            int root = storedRoots.removeFirst();
            client.deleteSubtree("roots/" + root);
            assertThat(client.get(formatCoordinate(root, 0))).isEmpty();
        }
    }

    void verifyRoots() {
        for (int root : storedRoots) {
            int index = root % DOCUMENTS_PER_ROOT;
            assertThat(client.get(formatCoordinate(root, index)).orElseThrow().getJson())
                    .isEqualTo(createDocument(root, index));
        }
    }

    /** Returns the share of the stored documents that {@code nodeId} holds. */
    double getShareOfNode(String nodeId) {
        return client.getStatus().nodes().stream()
                        .filter(node -> node.member().id().equals(nodeId))
                        .mapToDouble(node -> (double) node.getUsage().documentCount())
                        .sum()
                / (DOCUMENTS_PER_ROOT * getRootCount());
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns false after {@code DISK_FULL}, which must have had no effect. */
    private boolean tryAddRoot() {
        int root = nextRoot++;
        try {
            client.batch(IntStream.range(0, DOCUMENTS_PER_ROOT)
                    .mapToObj(index -> Operation.put(formatCoordinate(root, index), createDocument(root, index)))
                    .toList());
            storedRoots.add(root);
            return true;
        } catch (ArcstoreException refusal) {
            assertThat(refusal.getCode()).as(refusal::getMessage).isEqualTo(ErrorCode.DISK_FULL);
            assertThat(client.get(formatCoordinate(root, 0))).isEmpty();
            return false;
        }
    }

    private static String formatCoordinate(int root, int index) {
        return "roots/" + root + "/" + index;
    }

    private static byte[] createDocument(int root, int index) {
        byte[] bytes = new byte[RANDOM_BYTES_PER_DOCUMENT];
        new SplittableRandom((long) root * DOCUMENTS_PER_ROOT + index).nextBytes(bytes);
        return ('"' + Base64.getEncoder().encodeToString(bytes) + '"').getBytes(UTF_8);
    }
}
