package io.arcstore.storage.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiringValueTest {
    @ParameterizedTest
    @CsvSource({"0, 1, 1", "0, 500, 500", "7, 500, 3", "2147483647, 200000, 900"})
    void valueKeepsItsExpiryTimeAndItsUsage(int dictionaryId, int jsonBytes, int payloadBytes) {
        for (long expiresAt : new long[] {ExpiryTimes.NEVER, 1, 1_800_000_000, ExpiryTimes.MAX_SECOND}) {
            EncodedDocument document = new EncodedDocument(
                    Position.fromHash(5), Long.MAX_VALUE, dictionaryId, jsonBytes, new byte[payloadBytes], expiresAt);

            byte[] value = RecordCodec.encodeValue(document);

            assertThat(RecordCodec.decodeValue(document.position(), value, value.length))
                    .usingRecursiveComparison()
                    .isEqualTo(document);
            assertThat(RecordCodec.decodeUsage(
                            document.position(), Arrays.copyOf(value, RecordCodec.MAX_HEADER_BYTES), value.length))
                    .isEqualTo(RecordCodec.computeUsage(document));
        }
    }
}
