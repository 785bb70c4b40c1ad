package io.arcstore.archive.store;

import io.arcstore.model.ArchiveLocation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Immutable objects, whose names are relative paths of ASCII characters. It is thread-safe, and every call blocks. */
public interface ObjectStore extends AutoCloseable {
    /** Performs no I/O. It throws as {@link ArchiveLocation#resolveCredentials} for an S3 URL. */
    static ObjectStore openStore(ArchiveLocation location) {
        URI uri = URI.create(location.url());
        return uri.getScheme().equals("file")
                ? new FileObjectStore(Path.of(uri))
                : new S3ObjectStore(location, System.getenv());
    }

    /**
     * Stores the first {@code length} bytes of {@code content} atomically and durably.
     *
     * @throws FileAlreadyExistsException if the object exists, which may be the result of a retry within this call
     */
    void createObject(String name, byte[] content, int length) throws IOException;

    /** Throws {@link NoSuchFileException} if the object is absent. */
    byte[] readObject(String name) throws IOException;

    /** Returns {@code length} bytes, which must be positive, or fewer at the end of the object. */
    byte[] readRange(String name, int offset, int length) throws IOException;

    /**
     * Returns, in ascending order, the first {@code limit} names below {@code directory} that follow {@code startAfter}. They can include the
     * remains of an interrupted creation, which have the name of the object and a suffix.
     *
     * @param directory ends with a slash
     */
    List<String> listNames(String directory, String startAfter, int limit) throws IOException;

    /** Ignores absent objects. {@code names} has at most 1,000 elements. */
    void deleteObjects(List<String> names) throws IOException;

    @Override
    void close();
}
