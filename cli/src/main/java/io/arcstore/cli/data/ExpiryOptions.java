package io.arcstore.cli.data;

import io.arcstore.cli.console.DurationText;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.routing.Operation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mutually exclusive options of a command that stores a document. */
final class ExpiryOptions {
    @Option(
            names = "--ttl",
            paramLabel = "DURATION",
            converter = DurationText.class,
            description =
                    "Delete the document after DURATION, such as 90s or 7d. Otherwise only a put clears the expiry time.")
    private @Nullable Duration ttl;

    @Option(names = "--expires-at", paramLabel = "RFC3339", description = "Delete the document at this time.")
    private @Nullable String time;

    Operation applyTo(Operation operation) {
        if (ttl != null) {
            return operation.withTtl(ttl);
        }
        return time == null ? operation : operation.withExpiry(new Expiry.At(ExpiryTimes.parseTime(time)));
    }
}
