package io.arcstore.archive.format;

import io.arcstore.archive.store.ObjectStore;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.wire.Codec;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the objects of one archive. It is thread-safe, and every call blocks. An {@link ArcstoreException} or a
 * {@link DamagedArchiveException} is final; another {@link IOException} may pass.
 */
public final class Archive implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);
    private static final Codec<KeyCheck> KEY_CHECK_CODEC = Codec.of(KeyCheck.class);
    private static final Codec<Manifest> MANIFEST_CODEC = Codec.of(Manifest.class);
    private static final Codec<FileIndex> INDEX_CODEC = Codec.of(FileIndex.class);
    private static final BlockCodec HEADER_BLOCK_CODEC = new BlockCodec(0, null);

    /** Exceeds the number of interrupted creations that can sort before the newest manifest. */
    private static final int LISTED_MANIFEST_COUNT = 100;

    private final ObjectStore store;
    private final ArchiveLocation location;
    private final String clusterId;
    private final Header header;
    private final BlockCodec blockCodec;

    /** The only object that is never encrypted. {@code keyCheck} is a block that tells a wrong key from damage. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Header(int formatVersion, long archiveId, boolean isEncrypted, byte[] keyCheck) {}

    /** The content of {@link Header#keyCheck}. */
    public record KeyCheck(String clusterId) {}

    private Archive(ObjectStore store, ArchiveLocation location) throws IOException {
        this.store = store;
        this.location = location;
        this.header = readHeader(store, location);
        if (header.isEncrypted() != (location.key() != null)) {
            throw createRefusal(
                    location,
                    header.isEncrypted() ? "is encrypted; give --key-file" : "is not encrypted; omit --key-file");
        }
        this.blockCodec = new BlockCodec(header.archiveId(), location.findKeyBytes());
        try {
            this.clusterId = blockCodec
                    .decodeBlock(KEY_CHECK_CODEC, header.keyCheck(), ObjectNames.HEADER, 0)
                    .clusterId();
        } catch (DamagedArchiveException e) {
            throw createRefusal(location, "has another key than that of --key-file");
        }
    }

    /** Throws NOT_FOUND if {@code location} has no archive, and INVALID_REQUEST if the key does not fit. */
    public static Archive openArchive(ArchiveLocation location) throws IOException {
        return openArchive(ObjectStore.openStore(location), location);
    }

    /** Like {@link #openArchive(ArchiveLocation)}. It takes over {@code store}, and closes it on a failure. */
    public static Archive openArchive(ObjectStore store, ArchiveLocation location) throws IOException {
        try {
            return new Archive(store, location);
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Opens the archive that a cluster writes, and no other one at its location. */
    public static Archive openArchive(ArchiveSettings settings) throws IOException {
        Archive archive = openArchive(settings.location());
        if (archive.getArchiveId() != settings.archiveId()) {
            archive.close();
            throw createReplacedRefusal(settings.location());
        }
        return archive;
    }

    /** Opens the archive of {@code clusterId}, which it creates if {@code location} has none. Another cluster's gets INVALID_REQUEST. */
    public static Archive createOrOpenArchive(ArchiveLocation location, String clusterId) throws IOException {
        try (ObjectStore store = ObjectStore.openStore(location)) {
            createHeaderIfAbsent(store, location, clusterId);
        }
        Archive archive = openArchive(location);
        if (!archive.clusterId.equals(clusterId)) {
            archive.close();
            throw createRefusal(location, "belongs to cluster " + archive.clusterId + "; choose another URL");
        }
        return archive;
    }

    private static void createHeaderIfAbsent(ObjectStore store, ArchiveLocation location, String clusterId)
            throws IOException {
        try {
            store.readObject(ObjectNames.HEADER);
            return;
        } catch (NoSuchFileException e) {
            // The writer deletes whatever it does not need in these directories.
            for (String directory : List.of(ObjectNames.MANIFESTS, ObjectNames.BASES, ObjectNames.CHANGES)) {
                if (!store.listNames(directory, "", 1).isEmpty()) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            location + " is no archive, but has objects in " + directory + "; choose another URL");
                }
            }
        }
        long archiveId = new SecureRandom().nextLong();
        byte[] keyCheck = new BlockCodec(archiveId, location.findKeyBytes())
                .encodeBlock(KEY_CHECK_CODEC, new KeyCheck(clusterId), ObjectNames.HEADER, 0);
        byte[] block = HEADER_BLOCK_CODEC.encodeBlock(
                HEADER_CODEC,
                new Header(FORMAT_VERSION, archiveId, location.key() != null, keyCheck),
                ObjectNames.HEADER,
                0);
        try {
            store.createObject(ObjectNames.HEADER, block, block.length);
        } catch (FileAlreadyExistsException e) {
            // The caller tests the header that a concurrent call has created.
        }
    }

    private static Header readHeader(ObjectStore store, ArchiveLocation location) throws IOException {
        try {
            Header header = HEADER_BLOCK_CODEC.decodeBlock(
                    HEADER_CODEC, store.readObject(ObjectNames.HEADER), ObjectNames.HEADER, 0);
            if (header.formatVersion() > FORMAT_VERSION) {
                throw createRefusal(location, "has format " + header.formatVersion() + ", which needs a later release");
            }
            return header;
        } catch (NoSuchFileException e) {
            throw new ArcstoreException(ErrorCode.NOT_FOUND, location + " holds no archive");
        }
    }

    private static ArcstoreException createRefusal(ArchiveLocation location, String reason) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, "the archive at " + location + " " + reason);
    }

    private static ArcstoreException createReplacedRefusal(ArchiveLocation location) {
        return createRefusal(location, "is not the one that was started");
    }

    /** Throws unless the location still holds this archive. A writer must not fill a directory whose file system is no longer mounted. */
    public void checkHeader() throws IOException {
        if (readHeader(store, location).archiveId() != header.archiveId()) {
            throw createReplacedRefusal(location);
        }
    }

    /** Throws unless the store lets this process create and delete objects, and never replaces one. */
    public void checkAccess() throws IOException {
        String name = ObjectNames.createProbeName();
        store.createObject(name, new byte[1], 1);
        try {
            store.createObject(name, new byte[1], 1);
        } catch (FileAlreadyExistsException expected) {
            return;
        } finally {
            store.deleteObjects(List.of(name));
        }
        throw createRefusal(location, "needs a server with conditional writes (If-None-Match)");
    }

    /** Returns a random number that tells this archive from another one at the same URL. */
    public long getArchiveId() {
        return header.archiveId();
    }

    public String getClusterId() {
        return clusterId;
    }

    public ObjectStore getStore() {
        return store;
    }

    /** Returns the name of the newest manifest, or null if the archive has none yet. */
    private @Nullable String findManifestName() throws IOException {
        return store.listNames(ObjectNames.MANIFESTS, "", LISTED_MANIFEST_COUNT).stream()
                .filter(ObjectNames::isManifestName)
                .findFirst()
                .orElse(null);
    }

    /** Returns the newest manifest, or null if the archive has none yet. */
    public @Nullable Manifest findManifest() throws IOException {
        String name = findManifestName();
        return name == null ? null : readRecord(MANIFEST_CODEC, name);
    }

    /** Throws {@link FileAlreadyExistsException} if another writer has taken the sequence of {@code manifest}. */
    public void createManifest(Manifest manifest) throws IOException {
        createRecord(MANIFEST_CODEC, ObjectNames.formatManifestName(manifest.sequence()), manifest);
    }

    public FileIndex readIndex(String name) throws IOException {
        return readRecord(INDEX_CODEC, name);
    }

    public void createIndex(String name, FileIndex index) throws IOException {
        createRecord(INDEX_CODEC, name, index);
    }

    /**
     * Lists the files of a moment.
     *
     * @param timeMicros a commit time, or null for the latest one
     * @throws ArcstoreException with INVALID_REQUEST and the restorable times, if {@code timeMicros} is not one of them
     */
    public RestorePoint planRestore(@Nullable Long timeMicros) throws IOException {
        Manifest manifest = findManifest();
        List<Manifest.TimeRange> ranges = manifest == null ? List.of() : manifest.listRestorableRanges();
        if (manifest == null || ranges.isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the archive has no complete base yet");
        }
        long micros = timeMicros == null ? ranges.getLast().lastMicros() : timeMicros;
        long second = Math.floorDiv(micros, ChangeRecord.MICROS_PER_SECOND);
        for (Manifest.Span span : manifest.spans()) {
            for (Manifest.Base base : span.bases().reversed()) {
                if (base.endSecond() <= second && second < span.endSecond()) {
                    return listFiles(manifest, span, base, micros);
                }
            }
        }
        throw new ArcstoreException(
                ErrorCode.INVALID_REQUEST,
                "the archive cannot restore " + formatTime(micros) + "; it has "
                        + ranges.stream()
                                .map(range -> formatTime(range.firstMicros()) + " to " + formatTime(range.lastMicros()))
                                .collect(Collectors.joining(", ")));
    }

    private RestorePoint listFiles(Manifest manifest, Manifest.Span span, Manifest.Base base, long timeMicros)
            throws IOException {
        long lastSecond = timeMicros / ChangeRecord.MICROS_PER_SECOND;
        List<ArchiveFile> changeFiles = new ArrayList<>();
        for (Manifest.ChangeIndex index : span.changeIndexes()) {
            if (index.endSecond() > base.firstSecond() && index.firstSecond() <= lastSecond) {
                changeFiles.addAll(readIndex(index.name()).files());
            }
        }
        changeFiles.addAll(span.changeFiles());
        changeFiles.removeIf(file -> file.endSecond() <= base.firstSecond() || file.firstSecond() > lastSecond);
        List<ArchiveFile> baseFiles = readIndex(base.indexName()).files();
        long lastVersion = Stream.concat(baseFiles.stream(), changeFiles.stream())
                .mapToLong(ArchiveFile::lastVersion)
                .max()
                .orElse(0);
        return new RestorePoint(
                manifest.rootDepths(),
                manifest.listIndexes(lastSecond),
                timeMicros,
                baseFiles,
                changeFiles,
                lastVersion);
    }

    private static String formatTime(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }

    /** Returns the documents of a base file in {@code interval}, by position. */
    public FileCursor<StoredDocument> openDocuments(ArchiveFile file, Interval interval) {
        return new FileCursor<>(store, blockCodec, RecordKind.DOCUMENTS, file, interval);
    }

    /** Returns the changes of all roots that overlap {@code interval}: by root hash, then by commit time, and subtree deletes first. */
    public FileCursor<ChangeRecord> openChanges(ArchiveFile file, Interval interval) {
        return new FileCursor<>(store, blockCodec, RecordKind.CHANGES, file, interval);
    }

    public FileBuilder<StoredDocument> startBaseFile(long baseId) {
        return new FileBuilder<>(store, blockCodec, RecordKind.DOCUMENTS, ObjectNames.createBaseName(baseId));
    }

    /** Stores {@code changes}, which are not empty, have no gap, and are in the order of their change keys. {@code hashes} encloses them. */
    public ArchiveFile createChangeFile(List<ChangeRecord> changes, Interval hashes) throws IOException {
        long endSecond = changes.getLast().getSecond() + 1;
        FileBuilder<ChangeRecord> builder =
                new FileBuilder<>(store, blockCodec, RecordKind.CHANGES, ObjectNames.createChangeName(endSecond));
        for (ChangeRecord change : changes.stream()
                .sorted(Comparator.comparing(change -> change.position().getRootHash(), Long::compareUnsigned))
                .toList()) {
            builder.addRecord(change);
        }
        return builder.storeFile(new Extent(hashes, null), changes.getFirst().getSecond(), endSecond);
    }

    private <T> T readRecord(Codec<T> codec, String name) throws IOException {
        return blockCodec.decodeBlock(codec, store.readObject(name), name, 0);
    }

    private <T> void createRecord(Codec<T> codec, String name, T value) throws IOException {
        byte[] block = blockCodec.encodeBlock(codec, value, name, 0);
        store.createObject(name, block, block.length);
    }

    @Override
    public void close() {
        store.close();
    }
}
