package io.arcstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.DictionaryRequest.AcceptDictionaries;
import io.arcstore.protocol.DictionaryRequest.Chunk;
import io.arcstore.protocol.DictionaryRequest.ReadDictionary;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReplyDecompressionTest {
    private static final int FRAME_BYTES = 8 << 10;

    private final DictionaryCache cache = new DictionaryCache(2);

    private final class Connection {
        final Queue<Request> requests = new ArrayDeque<>();
        final ReplyDecompression decompression = new ReplyDecompression(cache, "n1:7000", requests::add);

        Connection(long resultBytes, String... offeredTexts) {
            offerDictionaries(offeredTexts);
            for (long byteCount = 0; byteCount < resultBytes; byteCount += FRAME_BYTES) {
                decompression.decompressResponse(new Response.ReadResult(1, 1, List.of(), List.of()), FRAME_BYTES);
            }
            decompression.runNextStep();
        }

        void offerDictionaries(String... texts) {
            decompression.onOffer(List.of(texts).stream()
                    .map(ReplyDecompressionTest::computeHash)
                    .toList());
        }

        void answerRequest(Request expected, Response response) {
            assertThat(requests).containsExactly(expected);
            requests.clear();
            decompression.onResponse(response);
        }

        void serveDictionary(String text) {
            answerRequest(
                    new ReadDictionary(computeHash(text), 0),
                    new Chunk(text.substring(0, 2).getBytes(UTF_8), false));
            answerRequest(
                    new ReadDictionary(computeHash(text), 2),
                    new Chunk(text.substring(2).getBytes(UTF_8), true));
        }
    }

    @BeforeEach
    void loadLibrary() throws InterruptedException {
        while (!cache.isLibraryLoaded()) {
            Thread.sleep(1);
        }
    }

    @Test
    void connectionWithFewResultsReadsNoDictionary() {
        assertThat(new Connection(FRAME_BYTES, "first").requests).isEmpty();
    }

    @Test
    void processReadsADictionaryOnceAndFreesItWithItsLastConnection() {
        Connection busy = openBusyConnection("first");
        Connection light = new Connection(FRAME_BYTES, "first");
        busy.serveDictionary("first");
        light.decompression.runNextStep();

        assertThat(busy.requests).containsExactly(new AcceptDictionaries(1));
        assertThat(light.requests).containsExactly(new AcceptDictionaries(1));
        busy.decompression.close();
        assertThat(cache.getEntryCount()).isEqualTo(1);
        light.decompression.close();
        assertThat(cache.getEntryCount()).isZero();
    }

    @Test
    void otherConnectionTakesOverAFailedRead() {
        Connection first = openBusyConnection("first");
        Connection second = openBusyConnection("first");
        assertThat(second.requests).isEmpty();

        first.answerRequest(
                new ReadDictionary(computeHash("first"), 0), Response.ErrorResponse.of(ErrorCode.OVERLOADED, ""));
        second.decompression.runNextStep();
        second.decompression.close();
        first.decompression.runNextStep();

        assertThat(second.requests).containsExactly(new ReadDictionary(computeHash("first"), 0));
        first.serveDictionary("first");
    }

    @Test
    void replacedDictionaryIsFreedAndALateChunkOfItIsIgnored() {
        Connection connection = openBusyConnection("first");

        connection.offerDictionaries("second");
        connection.answerRequest(new ReadDictionary(computeHash("first"), 0), new Chunk("fi".getBytes(UTF_8), false));
        connection.serveDictionary("second");

        assertThat(connection.requests).containsExactly(new AcceptDictionaries(2));
        assertThat(cache.containsAll("n1:7000", List.of(computeHash("first")))).isFalse();
    }

    @Test
    void acceptanceIsWithdrawnWhenTheOfferExceedsTheCache() {
        Connection connection = openBusyConnection("first");
        connection.serveDictionary("first");
        connection.answerRequest(new AcceptDictionaries(1), new Response.Done());

        connection.offerDictionaries("first", "second", "third");

        assertThat(connection.requests).containsExactly(new AcceptDictionaries(0));
        assertThat(cache.getEntryCount()).isZero();
    }

    @Test
    void contentWithAnotherHashIsRefused() {
        Connection connection = openBusyConnection("first");

        assertThatThrownBy(() -> connection.decompression.onResponse(new Chunk("other".getBytes(UTF_8), true)))
                .hasMessageContaining("expected " + computeHash("first"));
    }

    private Connection openBusyConnection(String offeredText) {
        return new Connection(ReplyDecompression.MIN_RESULT_BYTES, offeredText);
    }

    private static long computeHash(String text) {
        return CompressionDictionary.computeHash(text.getBytes(UTF_8));
    }
}
