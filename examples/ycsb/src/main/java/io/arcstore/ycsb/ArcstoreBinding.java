package io.arcstore.ycsb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import tools.jackson.databind.json.JsonMapper;

/**
 * The YCSB binding. The property {@code arcstore.directory} names the directory with the {@code cluster.json}.
 *
 * <p>Documents are ordered only within a root. So the key {@code user4711...} is stored at {@code
 * TABLE/471/user4711...}, and a scan visits the roots in numeric order, which yields the keys in text order.
 */
public final class ArcstoreBinding extends DB {
    private static final int KEY_PREFIX_LENGTH = "user".length();
    private static final int ROOT_DIGIT_COUNT = 3;
    private static final int ROOT_COUNT = 1000;
    private static final JsonMapper JSON = new JsonMapper();

    /** Shared by the instances, of which YCSB creates one per thread, until the process exits. */
    private static ArcstoreClient client;

    @Override
    public void init() throws DBException {
        synchronized (ArcstoreBinding.class) {
            if (client != null) {
                return;
            }
            Path directory = Path.of(getProperties().getProperty("arcstore.directory", ".arcstore"));
            int ioThreadCount = Integer.parseInt(getProperties().getProperty("arcstore.iothreads", "2"));
            try {
                ClusterFile cluster = ClusterFile.load(directory);
                client = ArcstoreClient.connect(
                        cluster.toClientOptions(directory, cluster.token()).withIoThreadCount(ioThreadCount));
            } catch (IOException | ArcstoreException failure) {
                throw new DBException(failure);
            }
        }
    }

    @Override
    public Status read(String table, String key, Set<String> fields, Map<String, ByteIterator> result) {
        return runCall(() -> {
            Optional<Document> document = client.get(getCoordinate(table, key));
            document.ifPresent(found -> result.putAll(decodeFields(found, fields)));
            return document.isPresent() ? Status.OK : Status.NOT_FOUND;
        });
    }

    @Override
    public Status scan(
            String table, String startKey, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> rows) {
        // The bound is exclusive: this segment is below startKey, and not below any smaller key.
        int lastIndex = startKey.length() - 1;
        int lastDigit = startKey.charAt(lastIndex) - '0';
        String after = startKey.substring(0, lastIndex) + (lastDigit == 0 ? "" : (lastDigit - 1) + "~");
        return runCall(() -> {
            String cursor = null;
            for (int root = getRootIndex(startKey); root < ROOT_COUNT && rows.size() < count; ) {
                Subring range = Subring.of("").withAfter(after).withLimit(count - rows.size());
                SubringResult result = client.read(table + "/" + root, List.of(range.withCursor(cursor)))
                        .subrings()
                        .get(0);
                result.documents().forEach(document -> rows.add(decodeFields(document, fields)));
                cursor = result.cursor();
                if (cursor == null) {
                    root++;
                }
            }
            return Status.OK;
        });
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        return runWrite(() -> client.patch(getCoordinate(table, key), encodeFields(values)));
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return runWrite(() -> client.put(getCoordinate(table, key), encodeFields(values)));
    }

    @Override
    public Status delete(String table, String key) {
        return runWrite(() -> client.delete(getCoordinate(table, key)));
    }

    private static Status runWrite(Runnable write) {
        return runCall(() -> {
            write.run();
            return Status.OK;
        });
    }

    private static Status runCall(Supplier<Status> call) {
        try {
            return call.get();
        } catch (ArcstoreException failure) {
            ErrorCode code = failure.getCode();
            return code == ErrorCode.NOT_FOUND ? Status.NOT_FOUND : new Status(code.name(), "");
        }
    }

    private static String getCoordinate(String table, String key) {
        return table + "/" + getRootIndex(key) + "/" + key;
    }

    private static int getRootIndex(String key) {
        String digits = key.substring(KEY_PREFIX_LENGTH) + "0".repeat(ROOT_DIGIT_COUNT);
        return Integer.parseInt(digits.substring(0, ROOT_DIGIT_COUNT));
    }

    private static byte[] encodeFields(Map<String, ByteIterator> values) {
        Map<String, String> strings = new HashMap<>();
        values.forEach((name, value) -> strings.put(name, new String(value.toArray(), ISO_8859_1)));
        return JSON.writeValueAsBytes(strings);
    }

    /** Returns the members named in {@code fields}, or all members for null. */
    private static HashMap<String, ByteIterator> decodeFields(Document document, Set<String> fields) {
        HashMap<String, ByteIterator> values = new HashMap<>();
        JSON.readTree(document.getJson()).forEachEntry((name, value) -> {
            if (fields == null || fields.contains(name)) {
                values.put(name, new ByteArrayByteIterator(value.stringValue().getBytes(ISO_8859_1)));
            }
        });
        return values;
    }
}
