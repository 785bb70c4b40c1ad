package io.arcstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.json.JsonWriter;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanLimitTest {
    @ParameterizedTest
    @ValueSource(strings = {"a", "\"", "\\", "0"})
    void documentCountsForAtLeastItsJsonText(String character) {
        String path = "users/1" + ("/" + character.repeat(20)).repeat(30);
        Position position = PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        JsonWriter.writeObject(
                text,
                writer -> writer.addString("coordinate", path)
                        .addString("version", Long.toString(Long.MAX_VALUE))
                        .addLong("document", 1));

        assertThat(ScanLimit.getReplyBytes(new StoredDocument(position, Long.MAX_VALUE, new byte[] {'1'})))
                .isGreaterThan(text.size());
    }
}
