package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * PostgreSQL with one table, in which a page is one prepared statement and one index scan on the primary. Documents
 * are text, so that reads convert nothing.
 */
public final class PostgresqlDriver implements Driver {
    private final Peer peer;
    // The callers' limits on requests in flight bound both queues.
    private final ExecutorService readers;
    private final ExecutorService writers;
    private final Map<Thread, Connection> connections = new ConcurrentHashMap<>();
    private final String selectPageSql;
    private final String selectRangeSql;
    private final String insertSql;
    private final String putSql;
    private final String putAllSql;
    private final String patchSql;
    private final String deleteSql;
    private final String checkOutSql;

    /** Connects, and creates the dataset's table if it does not exist. */
    public PostgresqlDriver(Peer peer, Dataset dataset, int readConnectionCount, int writeConnectionCount)
            throws SQLException {
        this.peer = peer;
        this.readers = Executors.newFixedThreadPool(readConnectionCount);
        this.writers = Executors.newFixedThreadPool(writeConnectionCount);
        String table = dataset.getName();
        String select = "SELECT key, body FROM " + table + " WHERE root = ? AND key ";
        String orReplace = " ON CONFLICT (root, key) DO UPDATE SET body = excluded.body";
        selectPageSql = select + "> " + Keys.CART + " ORDER BY key DESC LIMIT " + Keys.PAGE_DOCUMENT_COUNT;
        selectRangeSql = select + "BETWEEN ? AND ? ORDER BY key DESC LIMIT ?";
        insertSql = "INSERT INTO " + table + " VALUES (?, ?, ?)";
        putSql = insertSql + orReplace;
        putAllSql = "INSERT INTO " + table + " SELECT * FROM unnest(?::bigint[], ?::bigint[], ?::text[])" + orReplace;
        patchSql = "UPDATE " + table + " SET body = body::jsonb || ?::jsonb WHERE root = ? AND key = ?";
        deleteSql = "DELETE FROM " + table + " WHERE root = ? AND key = ?";
        checkOutSql = "WITH cart AS (" + deleteSql + ") " + insertSql;
        // The lock serializes shards that start together. The tuple target keeps large orders in the row.
        executeStatement("""
                DO 'BEGIN PERFORM pg_advisory_xact_lock(0); END';
                CREATE TABLE IF NOT EXISTS %s (root bigint, key bigint, body text, PRIMARY KEY (root, key))
                WITH (toast_tuple_target = 8160)""".formatted(table), List.of());
    }

    @Override
    public String getName() {
        return "postgresql";
    }

    @Override
    public CompletableFuture<Page> readPage(Root root) {
        return submit(readers, selectPageSql, root.getId()).thenApply(documents -> new Page(documents, 1));
    }

    @Override
    public CompletableFuture<List<Document>> readCart(Root root) {
        return submit(readers, selectRangeSql, root.getId(), Keys.CART, Keys.CART, 1);
    }

    @Override
    public CompletableFuture<List<Document>> readOrders(Root root, long beforeId, int limit) {
        return submit(readers, selectRangeSql, root.getId(), Keys.CART + 1, beforeId - 1, limit);
    }

    @Override
    public CompletableFuture<?> write(Root root, Change change) {
        String json = new String(change.json(), UTF_8);
        return switch (change.kind()) {
            case INSERT -> submit(writers, insertSql, root.getId(), change.key(), json);
            case PUT -> submit(writers, putSql, root.getId(), change.key(), json);
            case PATCH -> submit(writers, patchSql, json, root.getId(), change.key());
            case DELETE -> submit(writers, deleteSql, root.getId(), change.key());
        };
    }

    @Override
    public CompletableFuture<?> checkOut(Root root, Document order) {
        String json = new String(order.json(), UTF_8);
        return submit(writers, checkOutSql, root.getId(), Keys.CART, root.getId(), order.key(), json);
    }

    @Override
    public CompletableFuture<?> putAll(Root root, List<Document> documents) {
        return putAll(Map.of(root, documents));
    }

    @Override
    public CompletableFuture<?> putAll(Map<Root, List<Document>> documents) {
        long[] rootIds = documents.entrySet().stream()
                .flatMapToLong(entry ->
                        entry.getValue().stream().mapToLong(_ -> entry.getKey().getId()))
                .toArray();
        List<Document> rows = documents.values().stream().flatMap(List::stream).toList();
        long[] keys = rows.stream().mapToLong(Document::key).toArray();
        String[] bodies =
                rows.stream().map(row -> new String(row.json(), UTF_8)).toArray(String[]::new);
        return submit(writers, putAllSql, rootIds, keys, bodies);
    }

    @Override
    public Map<String, Long> getServerCpuNanos() {
        return peer.getCpuNanos();
    }

    @Override
    public void close() {
        readers.shutdownNow();
        writers.shutdownNow();
        for (Connection connection : connections.values()) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException failure) {
                throw new IllegalStateException("cannot close a PostgreSQL connection", failure);
            }
        }
    }

    private CompletableFuture<List<Document>> submit(ExecutorService executor, String sql, Object... parameters) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return executeStatement(sql, List.of(parameters));
                    } catch (SQLException failure) {
                        throw new CompletionException(failure);
                    }
                },
                executor);
    }

    /** The JDBC driver keeps each statement prepared on the server, by its text. */
    private List<Document> executeStatement(String sql, List<Object> parameters) throws SQLException {
        try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
            for (int index = 0; index < parameters.size(); index++) {
                statement.setObject(index + 1, parameters.get(index));
            }
            var documents = new ArrayList<Document>();
            if (statement.execute()) {
                ResultSet rows = statement.getResultSet();
                while (rows.next()) {
                    documents.add(new Document(rows.getLong(1), rows.getBytes(2)));
                }
            }
            return documents;
        }
    }

    private Connection getConnection() throws SQLException {
        Connection connection = connections.get(Thread.currentThread());
        if (connection == null || connection.isClosed()) {
            connection = peer.connectToPostgresql();
            connections.put(Thread.currentThread(), connection);
        }
        return connection;
    }
}
