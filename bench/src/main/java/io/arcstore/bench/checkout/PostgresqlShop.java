package io.arcstore.bench.checkout;

import io.arcstore.bench.driver.Peer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A sale in a schema of its own. A checkout is one call of a function, which updates the stock last and in one order, so the lock of a hot
 * row lasts only for the commit. The primary keys of the orders serve as idempotency keys.
 */
final class PostgresqlShop implements Shop {
    private static final String CHECK_VIOLATION = "23514";

    private final Peer peer;
    private final String schema;
    private final int commitDelayMicros;
    private final ExecutorService pool;
    private final Map<Thread, Connection> connections = new ConcurrentHashMap<>();

    private interface SqlCall<T> {
        T runCall(Connection connection) throws SQLException;
    }

    PostgresqlShop(Peer peer, String schema, int connectionCount, int commitDelayMicros) {
        this.peer = peer;
        this.schema = schema;
        this.commitDelayMicros = commitDelayMicros;
        this.pool = Executors.newFixedThreadPool(connectionCount);
        runCall(connection -> executeSql(connection, createSchemaSql(schema)));
    }

    @Override
    public void addItems(List<Item> items, long stockCount) {
        runCall(connection -> executeSql(
                connection,
                "INSERT INTO " + schema + ".stock SELECT ?, unnest(?::int[]), ?, ?",
                items.getFirst().sellerId(),
                items.stream().mapToInt(Item::itemId).toArray(),
                stockCount,
                stockCount));
    }

    @Override
    public CompletableFuture<Boolean> checkOut(long orderId, List<Item> items) {
        SqlCall<Boolean> call = connection -> {
            try {
                executeSql(
                        connection,
                        "SELECT " + schema + ".check_out(?, ?, ?, ?, ?)",
                        orderId,
                        orderId % SHOPPER_COUNT,
                        items.stream().mapToInt(Item::sellerId).toArray(),
                        items.stream().mapToInt(Item::itemId).toArray(),
                        ORDER_JSON);
                return true;
            } catch (SQLException failure) {
                if (CHECK_VIOLATION.equals(failure.getSQLState())) {
                    return false;
                }
                throw failure;
            }
        };
        return CompletableFuture.supplyAsync(() -> runCall(call), pool);
    }

    @Override
    public Inventory readInventory() {
        return runCall(connection -> {
            Map<Item, Long> soldCounts = new HashMap<>();
            try (Statement statement = connection.createStatement()) {
                ResultSet rows = statement.executeQuery(
                        "SELECT seller, item, initial - count FROM " + schema + ".stock WHERE count <> initial");
                while (rows.next()) {
                    soldCounts.put(new Item(rows.getInt(1), rows.getInt(2)), rows.getLong(3));
                }
                rows = statement.executeQuery(
                        "SELECT (SELECT count(*) FROM %1$s.seller_orders), (SELECT count(*) FROM %1$s.shopper_orders)"
                                .formatted(schema));
                rows.next();
                return new Inventory(soldCounts, rows.getLong(1), rows.getLong(2));
            }
        });
    }

    @Override
    public Map<String, Long> getCpuNanos() {
        return peer.getCpuNanos();
    }

    @Override
    public void close() {
        pool.close();
        try {
            for (Connection connection : connections.values()) {
                connection.close();
            }
        } catch (SQLException failure) {
            throw new IllegalStateException("cannot close a PostgreSQL connection", failure);
        }
    }

    private static String createSchemaSql(String schema) {
        return """
            CREATE SCHEMA %1$s;
            CREATE TABLE %1$s.stock (seller int, item int, count bigint CHECK (count >= 0), initial bigint,
                PRIMARY KEY (seller, item)) WITH (fillfactor = 50);
            CREATE TABLE %1$s.seller_orders (seller int, id bigint, body text, PRIMARY KEY (seller, id));
            CREATE TABLE %1$s.shopper_orders (shopper bigint, id bigint, body text, PRIMARY KEY (shopper, id));
            CREATE FUNCTION %1$s.check_out(bigint, bigint, int[], int[], text) RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
              INSERT INTO %1$s.shopper_orders VALUES ($2, $1, $5);
              INSERT INTO %1$s.seller_orders SELECT unnest($3), $1, $5;
              FOR i IN 1..cardinality($3) LOOP
                UPDATE %1$s.stock SET count = count - 1 WHERE seller = $3[i] AND item = $4[i];
              END LOOP;
            END $$""".formatted(schema);
    }

    /** Each thread has its own connection. */
    private <T> T runCall(SqlCall<T> call) {
        try {
            Connection connection = connections.get(Thread.currentThread());
            if (connection == null) {
                connection = peer.connectToPostgresql();
                connections.put(Thread.currentThread(), connection);
                executeSql(connection, "SET commit_delay = " + commitDelayMicros);
            }
            return call.runCall(connection);
        } catch (SQLException failure) {
            throw new IllegalStateException("PostgreSQL has failed a call: " + failure.getMessage(), failure);
        }
    }

    private static boolean executeSql(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return statement.execute();
        }
    }
}
