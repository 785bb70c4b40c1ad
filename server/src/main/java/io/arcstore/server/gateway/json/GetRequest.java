package io.arcstore.server.gateway.json;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/get}. */
public record GetRequest(List<String> coordinates) {
    public static GetRequest parse(byte[] body) {
        return JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", reader -> {
            var fields = new Object() {
                @Nullable
                List<String> coordinates;
            };
            reader.readObject(name -> {
                if (!name.equals("coordinates")) {
                    throw reader.createUnknownFieldError("coordinates");
                }
                fields.coordinates = reader.readArray(Limits.MAX_GET_COORDINATES, reader::readString);
            });
            return new GetRequest(reader.requireField(fields.coordinates, "coordinates"));
        });
    }
}
