package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.pgclient.PgBuilder;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.sqlclient.PoolOptions;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * PostgreSQL with one table, in which a page is one prepared statement and one index scan on the primary. Documents
 * are text, so that reads convert nothing. See journal/benchmark-peer-schemas.md for the alternatives.
 */
public final class PostgresqlDriver implements Driver {
    private static final int EVENT_LOOP_COUNT = Integer.getInteger("loops", 8);
    /** Reads are pipelined, which saves the server wake-ups. */
    private static final int READ_CONNECTIONS_PER_LOOP = Integer.getInteger("readers", 1);
    /** Writes are not pipelined, because a commit blocks its connection until a standby has flushed it. */
    private static final int WRITE_CONNECTIONS_PER_LOOP = Integer.getInteger("writers", 4);

    /** Each loop has its own pools, because a shared pool delivers all of one sender's results on one thread. */
    private record EventLoop(Vertx vertx, SqlClient readers, SqlClient writers) {
        static EventLoop create(PgConnectOptions options) {
            Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
            return new EventLoop(
                    vertx,
                    PgBuilder.client()
                            .with(new PoolOptions().setMaxSize(READ_CONNECTIONS_PER_LOOP))
                            .connectingTo(options)
                            .using(vertx)
                            .build(),
                    PgBuilder.pool()
                            .with(new PoolOptions().setMaxSize(WRITE_CONNECTIONS_PER_LOOP))
                            .connectingTo(options)
                            .using(vertx)
                            .build());
        }
    }

    private final Peer peer;
    private final List<EventLoop> loops;
    private final String selectPageSql;
    private final String selectRangeSql;
    private final String insertSql;
    private final String putSql;
    private final String putAllSql;
    private final String patchSql;
    private final String deleteSql;
    private final String checkOutSql;

    /** Connects, and creates the dataset's table if it does not exist. */
    public PostgresqlDriver(Peer peer, Dataset dataset) {
        this.peer = peer;
        String table = dataset.getName();
        String select = "SELECT key, body FROM " + table + " WHERE root = $1 AND key ";
        String orReplace = " ON CONFLICT (root, key) DO UPDATE SET body = excluded.body";
        selectPageSql = select + "> " + Keys.CART + " ORDER BY key DESC LIMIT " + Keys.PAGE_DOCUMENT_COUNT;
        selectRangeSql = select + "BETWEEN $2 AND $3 ORDER BY key DESC LIMIT $4";
        insertSql = "INSERT INTO " + table + " VALUES ($1, $2, $3)";
        putSql = insertSql + orReplace;
        putAllSql = "INSERT INTO " + table + " SELECT $1, * FROM unnest($2::bigint[], $3::text[])" + orReplace;
        patchSql = "UPDATE " + table + " SET body = body::jsonb || $3::text::jsonb WHERE root = $1 AND key = $2";
        deleteSql = "DELETE FROM " + table + " WHERE root = $1 AND key = $2";
        checkOutSql =
                "WITH cart AS (DELETE FROM " + table + " WHERE root = $1 AND key = " + Keys.CART + ") " + insertSql;

        var connectOptions = new PgConnectOptions()
                .setHost(Peer.HOST)
                .setPort(peer.ports().getFirst())
                .setDatabase("postgres")
                .setUser("bench")
                .setPassword(peer.password())
                .setCachePreparedStatements(true);
        loops = Stream.generate(() -> EventLoop.create(connectOptions))
                .limit(EVENT_LOOP_COUNT)
                .toList();
        try {
            // The lock serializes shards that start together. The tuple target keeps large orders in the row.
            selectLoop()
                    .writers
                    .query("""
                            SELECT pg_advisory_xact_lock(0);
                            CREATE TABLE IF NOT EXISTS %s (root bigint, key bigint, body text, PRIMARY KEY (root, key))
                            WITH (toast_tuple_target = 8160)""".formatted(table))
                    .execute()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    @Override
    public String getName() {
        return "postgresql";
    }

    @Override
    public CompletableFuture<Page> readPage(Root root) {
        return select(selectPageSql, Tuple.of(root.getId())).thenApply(documents -> new Page(documents, 1));
    }

    @Override
    public CompletableFuture<List<Document>> readCart(Root root) {
        return select(selectRangeSql, Tuple.of(root.getId(), Keys.CART, Keys.CART, 1L));
    }

    @Override
    public CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit) {
        return select(selectRangeSql, Tuple.of(root.getId(), Keys.CART + 1, beforeId - 1, (long) limit));
    }

    @Override
    public CompletableFuture<?> write(Root root, Change change) {
        return switch (change.kind()) {
            case INSERT -> execute(insertSql, createRow(root, change.key(), change.json()));
            case PUT -> execute(putSql, createRow(root, change.key(), change.json()));
            case PATCH -> execute(patchSql, createRow(root, change.key(), change.json()));
            case DELETE -> execute(deleteSql, Tuple.of(root.getId(), change.key()));
        };
    }

    @Override
    public CompletableFuture<?> checkOut(Root root, Document order) {
        return execute(checkOutSql, createRow(root, order.key(), order.json()));
    }

    @Override
    public CompletableFuture<?> putAll(Root root, List<Document> documents) {
        Long[] keys = documents.stream().map(Document::key).toArray(Long[]::new);
        String[] bodies = documents.stream()
                .map(document -> new String(document.json(), UTF_8))
                .toArray(String[]::new);
        return execute(putAllSql, Tuple.of(root.getId(), keys, bodies));
    }

    @Override
    public Map<String, Long> getServerCpuNanos() {
        return peer.getCpuNanos();
    }

    @Override
    public void close() {
        loops.forEach(loop -> loop.vertx.close().await());
    }

    private EventLoop selectLoop() {
        return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
    }

    private static Tuple createRow(Root root, long key, byte[] json) {
        return Tuple.of(root.getId(), key, new String(json, UTF_8));
    }

    private CompletableFuture<List<Document>> select(String sql, Tuple parameters) {
        return selectLoop()
                .readers
                .preparedQuery(sql)
                .collecting(Collectors.mapping(
                        row -> new Document(row.getLong(0), row.getString(1).getBytes(UTF_8)), Collectors.toList()))
                .execute(parameters)
                .map(result -> result.value())
                .toCompletionStage()
                .toCompletableFuture();
    }

    private CompletableFuture<?> execute(String sql, Tuple parameters) {
        return selectLoop()
                .writers
                .preparedQuery(sql)
                .execute(parameters)
                .toCompletionStage()
                .toCompletableFuture();
    }
}
