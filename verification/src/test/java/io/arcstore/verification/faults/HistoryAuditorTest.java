package io.arcstore.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.StoredDocument;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.history.HistoryFile;
import io.arcstore.verification.history.Mutation;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scripted answers of a faulty store must reach the verdict through the recording client and the auditor. */
class HistoryAuditorTest {
    private static final String COORDINATE = "sellers/1/profile";

    @TempDir
    Path directory;

    private final Findings findings =
            new Findings(new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8));
    private final RootHistory root = new RootHistory("sellers/1", true, new AtomicLong()::incrementAndGet);
    private final String value = root.createValue();
    private final Queue<Object> answers = new ArrayDeque<>();
    private final RecordingClient client = new RecordingClient(
            "client",
            (ArcstoreClient) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, (_, _, _) -> answers.remove()),
            findings);

    @Test
    void anAcknowledgedWriteThatIsReadBackPasses() {
        sendWrite(Mutation.put(COORDINATE, value), CompletableFuture.completedFuture(7L));

        assertThat(auditRoot(List.of(createDocument(RootHistory.encodeValue(value)))))
                .isEqualTo(Findings.Verdict.PASSED);
    }

    @Test
    void aLostWriteIsAViolationWhoseHistoryIsSaved() throws IOException {
        sendWrite(Mutation.put(COORDINATE, value), CompletableFuture.completedFuture(7L));

        assertThat(auditRoot(List.of())).isEqualTo(Findings.Verdict.VIOLATED);
        assertThat(HistoryFile.loadHistory(directory.resolve("sellers-1.jsonl")))
                .hasSize(2);
    }

    @Test
    void aDeletedDocumentThatReturnsIsAViolation() {
        sendWrite(Mutation.put(COORDINATE, value), CompletableFuture.completedFuture(7L));
        sendWrite(Mutation.deleteRecursive("sellers/1"), CompletableFuture.completedFuture(8L));

        assertThat(auditRoot(List.of(createDocument(RootHistory.encodeValue(value)))))
                .isEqualTo(Findings.Verdict.VIOLATED);
    }

    @Test
    void aRefusedWriteThatIsAppliedIsAViolation() {
        sendWrite(Mutation.put(COORDINATE, value), createFailure(ErrorCode.UNAVAILABLE));

        assertThat(auditRoot(List.of(createDocument(RootHistory.encodeValue(value)))))
                .isEqualTo(Findings.Verdict.VIOLATED);
    }

    @Test
    void aWriteWithAnUnknownOutcomeMayBeApplied() {
        sendWrite(Mutation.put(COORDINATE, value), createFailure(ErrorCode.OUTCOME_UNKNOWN));

        assertThat(auditRoot(List.of(createDocument(RootHistory.encodeValue(value)))))
                .isEqualTo(Findings.Verdict.PASSED);
    }

    @Test
    void aChangedByteInThePaddingIsAViolation() {
        sendWrite(Mutation.put(COORDINATE, value), CompletableFuture.completedFuture(7L));
        byte[] json = RootHistory.encodeValue(value);
        json[json.length / 2] = 'z';

        assertThat(auditRoot(List.of(createDocument(json)))).isEqualTo(Findings.Verdict.VIOLATED);
    }

    @Test
    void aPromiseWithoutEvidenceDoesNotPass() {
        findings.addEvidence(Promise.HISTORY, 0);

        assertThat(findings.getVerdict(Promise.HISTORY)).isEqualTo(Findings.Verdict.UNTESTED);
    }

    private void sendWrite(Mutation mutation, CompletableFuture<Long> answer) {
        answers.add(answer);
        var _ = client.sendWrite(root, List.of(mutation)).join();
    }

    private Findings.Verdict auditRoot(List<Document> finalDocuments) {
        answers.add(new Page(1, List.of("n1"), List.of(new SubringResult("", finalDocuments, null))));
        try (HistoryAuditor auditor = new HistoryAuditor(client, directory, findings)) {
            auditor.retireRoot(root);
            auditor.readAllRoots();
            auditor.checkAllRoots();
        }
        return findings.getVerdict(Promise.HISTORY);
    }

    private static CompletableFuture<Long> createFailure(ErrorCode code) {
        return CompletableFuture.failedFuture(new ArcstoreException(code, "scripted failure"));
    }

    private static Document createDocument(byte[] json) {
        return new Document(new StoredDocument(ClusterObserver.getPosition(COORDINATE), 7, json));
    }
}
