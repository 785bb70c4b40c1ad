package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.MongoBulkWriteException;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import com.mongodb.ServerAddress;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.ClusteredIndexOptions;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Sorts;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/**
 * MongoDB with one clustered collection, in which a page is one range scan. Profiles are BSON, so that {@code $set}
 * can patch them; other documents are opaque bytes.
 */
public final class MongodbDriver implements Driver {
    /** The read concerns that the benchmark measures. */
    public enum ReadGuarantee {
        MAJORITY,
        LINEARIZABLE
    }

    private static final int READ_THREAD_COUNT = 64;
    private static final int WRITE_THREAD_COUNT = 64;
    private static final int ALREADY_INITIALIZED_CODE = 23;
    private static final WriteConcern DURABLE = WriteConcern.MAJORITY.withJournal(true);
    private static final ReplaceOptions UPSERT = new ReplaceOptions().upsert(true);
    private static final TransactionOptions TRANSACTION =
            TransactionOptions.builder().writeConcern(DURABLE).build();

    private final Peer peer;
    private final ReadConcern readConcern;
    private final MongoClient client;
    private final MongoCollection<BsonDocument> collection;
    // The callers' limits on requests in flight bound both queues.
    private final ExecutorService readers = Executors.newFixedThreadPool(READ_THREAD_COUNT);
    private final ExecutorService writers = Executors.newFixedThreadPool(WRITE_THREAD_COUNT);

    /** Connects, and initiates the replica set and creates the dataset's collection if they do not exist. */
    public MongodbDriver(Peer peer, Dataset dataset, ReadGuarantee guarantee) {
        this.peer = peer;
        this.readConcern = guarantee == ReadGuarantee.MAJORITY ? ReadConcern.MAJORITY : ReadConcern.LINEARIZABLE;
        List<ServerAddress> addresses = peer.ports().stream()
                .map(port -> new ServerAddress(Peer.HOST, port))
                .toList();
        initiateReplicaSet(addresses);
        client = connect(addresses);
        MongoDatabase database = client.getDatabase("bench").withWriteConcern(DURABLE);
        database.createCollection(
                dataset.getName(),
                new CreateCollectionOptions()
                        .clusteredIndexOptions(new ClusteredIndexOptions(Sorts.ascending("_id"), true)));
        collection =
                database.getCollection(dataset.getName(), BsonDocument.class).withReadConcern(readConcern);
    }

    private static MongoClient connect(List<ServerAddress> addresses) {
        return MongoClients.create(MongoClientSettings.builder()
                .retryWrites(false) // Saves about 12% of the CPU time of a write.
                .applyToClusterSettings(cluster -> cluster.hosts(addresses))
                .applyToConnectionPoolSettings(pool -> pool.maxSize(READ_THREAD_COUNT + WRITE_THREAD_COUNT))
                .build());
    }

    private static void initiateReplicaSet(List<ServerAddress> addresses) {
        String members = IntStream.range(0, addresses.size())
                .mapToObj(index -> "{_id: " + index + ", host: '" + addresses.get(index) + "'}")
                .collect(Collectors.joining(", "));
        try (MongoClient first = connect(addresses.subList(0, 1))) {
            first.getDatabase("admin")
                    .runCommand(BsonDocument.parse("{replSetInitiate: {_id: 'bench', members: [" + members + "]}}"));
        } catch (MongoCommandException failure) {
            if (failure.getErrorCode() != ALREADY_INITIALIZED_CODE) {
                throw failure;
            }
        }
    }

    @Override
    public String getName() {
        return "mongodb " + readConcern.getLevel().getValue();
    }

    @Override
    public CompletableFuture<Page> readPage(Root root) {
        return scanRange(root, Keys.CART + 1, Keys.PROFILE, Keys.PAGE_DOCUMENT_COUNT)
                .thenApply(documents -> new Page(documents, readConcern.equals(ReadConcern.MAJORITY) ? 1 : 3));
    }

    @Override
    public CompletableFuture<List<Document>> readCart(Root root) {
        return scanRange(root, Keys.CART, Keys.CART, 1);
    }

    @Override
    public CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit) {
        return scanRange(root, Keys.CART + 1, beforeId - 1, limit);
    }

    @Override
    public CompletableFuture<?> write(Root root, Change change) {
        Bson filter = createFilter(root, change.key());
        return CompletableFuture.supplyAsync(
                () -> switch (change.kind()) {
                    case INSERT -> collection.insertOne(encode(root, change.key(), change.json()));
                    case PUT -> collection.replaceOne(filter, encode(root, change.key(), change.json()), UPSERT);
                    case PATCH -> collection.updateOne(filter, new BsonDocument("$set", parseJson(change.json())));
                    case DELETE -> collection.deleteOne(filter);
                },
                writers);
    }

    @Override
    public CompletableFuture<?> checkOut(Root root, Document order) {
        return CompletableFuture.runAsync(
                () -> {
                    try (ClientSession session = client.startSession()) {
                        session.withTransaction(
                                () -> {
                                    collection.insertOne(session, encode(root, order.key(), order.json()));
                                    return collection.deleteOne(session, createFilter(root, Keys.CART));
                                },
                                TRANSACTION);
                    }
                },
                writers);
    }

    @Override
    public CompletableFuture<?> putAll(Root root, List<Document> documents) {
        return putAll(Map.of(root, documents));
    }

    @Override
    public CompletableFuture<?> putAll(Map<Root, List<Document>> documents) {
        return CompletableFuture.runAsync(() -> insertOrReplace(documents), writers);
    }

    /** A multi-document insert is several times cheaper than upserts, but fails on an earlier load's data. */
    private void insertOrReplace(Map<Root, List<Document>> documents) {
        var encoded = new ArrayList<BsonDocument>();
        documents.forEach((root, ofRoot) ->
                ofRoot.forEach(document -> encoded.add(encode(root, document.key(), document.json()))));
        try {
            collection.insertMany(encoded);
        } catch (MongoBulkWriteException duplicateKey) {
            collection.bulkWrite(encoded.stream()
                    .map(document -> new ReplaceOneModel<>(Filters.eq(document.get("_id")), document, UPSERT))
                    .toList());
        }
    }

    @Override
    public Map<String, Long> getServerCpuNanos() {
        return peer.getCpuNanos();
    }

    @Override
    public void close() {
        readers.shutdownNow();
        writers.shutdownNow();
        client.close();
    }

    private CompletableFuture<List<Document>> scanRange(Root root, long lowestKey, long highestKey, int limit) {
        Bson range = Filters.and(
                Filters.gte("_id", encodeId(root, highestKey)), Filters.lte("_id", encodeId(root, lowestKey)));
        return CompletableFuture.supplyAsync(
                () -> collection
                        .find(range)
                        .sort(Sorts.ascending("_id"))
                        .limit(limit)
                        .map(MongodbDriver::decode)
                        .into(new ArrayList<>()),
                readers);
    }

    /** Complements the key, so that descending keys are a forward scan. */
    private static BsonBinary encodeId(Root root, long key) {
        return new BsonBinary(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(root.getId())
                .putLong(~key)
                .array());
    }

    private static Bson createFilter(Root root, long key) {
        return Filters.eq(encodeId(root, key));
    }

    private static BsonDocument parseJson(byte[] json) {
        return BsonDocument.parse(new String(json, UTF_8));
    }

    private static BsonDocument encode(Root root, long key, byte[] json) {
        BsonDocument fields = key == Keys.PROFILE ? parseJson(json) : new BsonDocument("body", new BsonBinary(json));
        return fields.append("_id", encodeId(root, key));
    }

    private static Document decode(BsonDocument stored) {
        long key = ~ByteBuffer.wrap(stored.getBinary("_id").getData()).getLong(Long.BYTES);
        stored.remove("_id");
        return new Document(
                key,
                key == Keys.PROFILE
                        ? stored.toJson().getBytes(UTF_8)
                        : stored.getBinary("body").getData());
    }
}
