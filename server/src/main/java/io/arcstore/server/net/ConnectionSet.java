package io.arcstore.server.net;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open connections of one loop. It runs their timeouts, and limits the rate at which they can fill the log. */
final class ConnectionSet {

    static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_WARNINGS_PER_TICK = 5;
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionSet.class);

    private final NodeLoop loop;

    private final Set<Connection> connections = new HashSet<>();
    private int warningCount;

    ConnectionSet(NodeLoop loop) {
        this.loop = loop;
    }

    NodeLoop getLoop() {
        return loop;
    }

    void add(Connection connection) {
        connections.add(connection);
    }

    void remove(Connection connection) {
        connections.remove(connection);
    }

    /** Logs {@code message}, which may quote the remote side, on one line. */
    void logWarning(String message) {
        if (++warningCount <= MAX_WARNINGS_PER_TICK) {
            LOGGER.warn("{}", message.replaceAll("\\p{Cntrl}", "?"));
        }
    }

    void startTicking() {
        warningCount = 0;
        List.copyOf(connections).forEach(Connection::checkTimeouts);
        loop.schedule(TICK_NANOS, this::startTicking);
    }
}
