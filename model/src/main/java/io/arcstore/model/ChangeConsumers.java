package io.arcstore.model;

import io.arcstore.model.format.OptionalField;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything for which the arcs record changes. It is part of the topology from the first feed or archive on.
 *
 * @param epoch the last one that has added or removed a consumer, or changed what it needs
 */
public record ChangeConsumers(
        long epoch,
        List<Feed> feeds,
        @OptionalField(1) @Since(Feature.ARCHIVES) @Nullable ArchiveSettings archive) {
    public static final ChangeConsumers NONE = new ChangeConsumers(0, List.of(), null);

    public boolean isEmpty() {
        return feeds.isEmpty() && archive == null;
    }

    public @Nullable Feed findFeed(String name) {
        return feeds.stream()
                .filter(feed -> feed.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the {@link CaptureSettings#epoch} that every arc is known to have applied. An arc without it has lost its settings. */
    public long getConfirmedEpoch() {
        return feeds.stream()
                .filter(Feed::isStarted)
                .mapToLong(Feed::createdEpoch)
                .reduce(archive != null && archive.isConfirmed() ? archive.createdEpoch() : 0, Math::max);
    }

    public CaptureSettings createSettings(long settingsEpoch, RootDepths rootDepths) {
        return new CaptureSettings(
                settingsEpoch,
                Stream.concat(
                                Stream.ofNullable(archive == null ? null : new CaptureSettings.Scope(null, false)),
                                feeds.stream()
                                        .map(feed -> new CaptureSettings.Scope(
                                                feed.encodePrefix(rootDepths), feed.hasPrevious())))
                        .distinct()
                        .toList(),
                feeds.stream()
                        .mapToLong(Feed::getExpirySeconds)
                        .reduce(archive == null ? 0 : archive.maxLagSeconds(), Math::max));
    }

    /** Returns a copy without the credentials and the key of the archive. */
    public ChangeConsumers withoutSecrets() {
        return archive == null ? this : new ChangeConsumers(epoch, feeds, archive.withoutSecrets());
    }
}
