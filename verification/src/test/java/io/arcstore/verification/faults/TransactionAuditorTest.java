package io.arcstore.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.SubringResult;
import io.arcstore.verification.faults.Findings.Verdict;
import io.arcstore.verification.faults.TransactionSender.Answer;
import io.arcstore.verification.history.Mutation;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted answers and final documents of a faulty store must reach the verdicts on transactions. */
class TransactionAuditorTest {
    private static final long VERSION = 7;
    private static final TransactionSender ACKNOWLEDGING_SENDER = createAcknowledgingSender(VERSION);

    @TempDir
    Path directory;

    private final Findings findings = new Findings(new PrintStream(OutputStream.nullOutputStream(), true, UTF_8));
    private final RootGroup group = new RootGroup("1", false, findings::getElapsedNanos);
    private final List<Mutation> orders =
            List.of(Mutation.put("sellers/1/orders/1", "{}"), Mutation.put("users/1-a/orders/1", "{}"));
    private final List<Mutation> mutations = Stream.concat(orders.stream(), group.createReceipts(orders).stream())
            .toList();
    private final Map<String, byte[]> documents = new HashMap<>();
    private final RecordingClient client = new RecordingClient(
            "client",
            (ArcstoreClient) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ArcstoreClient.class},
                    (_, _, arguments) -> arguments[0] instanceof List<?> gets
                            ? CompletableFuture.completedFuture(getDocuments(gets))
                            : readRoot((String) arguments[0])),
            findings);

    @ParameterizedTest
    @CsvSource({
        "OUTCOME_UNKNOWN, none, PASSED",
        "OUTCOME_UNKNOWN, '', PASSED",
        "OUTCOME_UNKNOWN, sellers, VIOLATED",
        "OUTCOME_UNKNOWN, users, VIOLATED",
        "DRAINING, none, PASSED",
        "DRAINING, users, VIOLATED"
    })
    void aFailedTransactionIsInAllOfItsRootsOrInNone(ErrorCode code, String storedPrefix, Verdict expected) {
        var _ = startCall().sendOnce(createFailingSender(code)).join();

        assertThat(auditGroup(storedPrefix)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"'', PASSED", "sellers, VIOLATED"})
    void anAcknowledgedTransactionIsInAllOfItsRoots(String storedPrefix, Verdict expected) {
        var _ = startCall().sendOnce(ACKNOWLEDGING_SENDER).join();

        assertThat(auditGroup(storedPrefix)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"7, PASSED", "8, VIOLATED"})
    void aRepetitionReturnsTheOriginalResult(long repeatedVersion, Verdict expected) {
        var _ = startCall()
                .sendTwice(ACKNOWLEDGING_SENDER, createAcknowledgingSender(repeatedVersion), false)
                .join();

        assertThat(auditGroup("")).isEqualTo(expected);
    }

    @Test
    void aRepetitionThatIsEvaluatedAgainIsAViolation() {
        var _ = startCall()
                .sendTwice(ACKNOWLEDGING_SENDER, createFailingSender(ErrorCode.CONDITION_FAILED), false)
                .join();

        assertThat(findings.getVerdict(Promise.HISTORY)).isEqualTo(Verdict.VIOLATED);
    }

    @ParameterizedTest
    @CsvSource({"-5, false, PASSED", "-5, true, VIOLATED", "0, false, VIOLATED"})
    void aLedgerHasEachPartWholeAndAtOneMomentAllParts(long orderAmount, boolean isOneMoment, Verdict expected) {
        new Ledger(1, new ReentrantLock(), findings)
                .checkAmounts(
                        "a backup", Map.of("ledgers/1-0/stock", 5L, "ledgers/1-0/orders/3", orderAmount), isOneMoment);

        assertThat(findings.getVerdict(Promise.ATOMICITY)).isEqualTo(expected);
    }

    private TransactionCall startCall() {
        return new TransactionCall(group, new TransactionSender.Request(mutations, true, "key"), client);
    }

    /** The store ends with those documents of the transaction whose coordinates start with {@code storedPrefix}. */
    private Verdict auditGroup(String storedPrefix) {
        mutations.stream()
                .map(Mutation::coordinate)
                .filter(coordinate -> coordinate.startsWith(storedPrefix))
                .forEach(coordinate -> documents.put(coordinate, "{}".getBytes(UTF_8)));
        new TransactionAuditor(client, directory, findings).checkGroup(group);
        return findings.getVerdict(Promise.TRANSACTIONS);
    }

    private WriteResult getDocuments(List<?> gets) {
        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < gets.size(); index++) {
            byte[] json = documents.get(((Operation) gets.get(index)).coordinate());
            if (json != null) {
                results.add(new OperationResult.FoundDocument(index, VERSION, json));
            }
        }
        return new WriteResult(VERSION, results);
    }

    private Page readRoot(String root) {
        List<Document> found = documents.entrySet().stream()
                .filter(document -> document.getKey().startsWith(root + "/"))
                .sorted(Map.Entry.comparingByKey())
                .map(document -> new Document(new StoredDocument(
                        ClusterObserver.getPosition(document.getKey()), VERSION, document.getValue())))
                .toList();
        return new Page(1, List.of("n1"), List.of(new SubringResult("", found, null)));
    }

    private static TransactionSender createAcknowledgingSender(long version) {
        return _ -> CompletableFuture.completedFuture(new Answer(version, List.of()));
    }

    private static TransactionSender createFailingSender(ErrorCode code) {
        return _ -> CompletableFuture.failedFuture(new ArcstoreException(code, "scripted failure", OptionalInt.of(0)));
    }
}
