package io.arcstore.bench.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.bench.workload.Request.Action;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class WorkloadTest {
    private static final Dataset DATASET = new Dataset(3, 200_000, 0, false, false);
    private static final Documents DOCUMENTS = new Documents(DATASET);

    private static List<Request> createRequests(long seed, int requestCount) {
        var traffic = new Traffic(DATASET, Mix.MARKETPLACE, 0.3, 18_000, new SplittableRandom(seed));
        return Stream.generate(traffic::nextRequest).limit(requestCount).toList();
    }

    @ParameterizedTest
    @CsvSource({Keys.PROFILE + ", 600", Keys.BILLING + ", 400", Keys.CART + ", 500", "17, 900"})
    void documentsAreValidJsonOfTheDocumentedSizeAndModeratelyCompressible(long key, double expectedMeanBytes)
            throws IOException {
        int documentCount = 5000;
        double totalBytes = 0;
        var compressed = new ByteArrayOutputStream();
        try (var deflater = new DeflaterOutputStream(compressed)) {
            for (int index = 0; index < documentCount; index++) {
                byte[] json = DOCUMENTS.createDocument(new Root(false, index), key, 17);
                assertThat(JsonMapper.shared().readTree(json).path("revision").asLong())
                        .isEqualTo(17);
                totalBytes += json.length;
                deflater.write(json);
            }
        }

        assertThat(totalBytes / documentCount).isCloseTo(expectedMeanBytes, withinPercentage(10));
        assertThat(totalBytes / compressed.size()).isBetween(2.0, 5.0);
    }

    @Test
    void reserializedDocumentKeepsItsRevision() {
        JsonMapper mapper = JsonMapper.shared();
        byte[] json = DOCUMENTS.createDocument(Root.TOP_SELLER, Keys.PROFILE, 5_000_000_001L);
        byte[] indented = mapper.writerWithDefaultPrettyPrinter().writeValueAsBytes(mapper.readTree(json));

        assertThat(DOCUMENTS.getVerifiedRevision(Root.TOP_SELLER, Keys.PROFILE, indented))
                .isEqualTo(5_000_000_001L);
        assertThat(DOCUMENTS.getVerifiedRevision(Root.TOP_SELLER, Keys.BILLING, indented))
                .isEqualTo(Documents.FOREIGN);
    }

    @Test
    void verifiedDocumentIsStillForeignWithAnyChangedByteOrAtAnotherKey() {
        var root = new Root(false, 5);
        byte[] json = DOCUMENTS.createDocument(root, 17, 17);
        for (int index = 0; index < json.length; index++) {
            assertThat(DOCUMENTS.getVerifiedRevision(root, 17, json)).isEqualTo(17);
            byte[] changed = json.clone();
            changed[index] ^= 1;
            assertThat(DOCUMENTS.getVerifiedRevision(root, 17, changed)).isEqualTo(Documents.FOREIGN);
        }
        assertThat(DOCUMENTS.getVerifiedRevision(root, 18, json)).isEqualTo(Documents.FOREIGN);
    }

    @Test
    void scheduleDependsOnlyOnTheSeed() {
        assertThat(createRequests(1, 100)).isEqualTo(createRequests(1, 100)).isNotEqualTo(createRequests(2, 100));
    }

    @Test
    void trafficHasTheDocumentedRateMixAndSkew() {
        List<Request> requests = createRequests(1, 215_000);
        List<Request> writes = requests.stream()
                .filter(request -> request.action() != Action.READ_PAGE)
                .toList();
        var requestCounts = requests.stream()
                .map(Request::root)
                .filter(root -> !root.isSeller())
                .collect(groupingBy(root -> root, counting()));

        assertThat(requests.getLast().offsetNanos()).isCloseTo(10_000_000_000L, withinPercentage(2));
        assertThat(writes.size()).isCloseTo(35_000, withinPercentage(3));
        assertThat(writes.stream()
                        .filter(write -> write.root().equals(Root.TOP_SELLER))
                        .count())
                .isCloseTo(10_500, withinPercentage(3));
        assertThat(requestCounts).hasSizeGreaterThan(30_000);
        assertThat(Collections.max(requestCounts.values())).isBetween(100L, 500L);
    }
}
