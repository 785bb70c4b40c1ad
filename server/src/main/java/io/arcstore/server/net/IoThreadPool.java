package io.arcstore.server.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The loops that own the sockets of clients. It samples their CPU time, lets an {@link IoThreadPolicy} choose how many are active, and moves
 * the connections that have sent frames to those. It belongs to the loop of the node.
 */
final class IoThreadPool {
    /** For tests and measurements: thread counts, separated by commas, which replace the policy and take turns. */
    static final String TEST_COUNTS_PROPERTY = "arcstore.test.io-thread-counts";

    /** Without it, the kernel takes megabytes for a client that has stopped reading. Bytes in flight do not count. */
    private static final long MAX_CLIENT_SOCKET_UNSENT_BYTES = 512 << 10;

    private static final int SAMPLES_PER_TEST_COUNT = 3;
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long IDLE_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** The weight of the last sample in the load of a connection. */
    private static final double SAMPLE_WEIGHT = 0.25;

    private final ConnectionSet nodeConnections;
    private final int maxThreadCount;
    private final IoThreadPolicy policy;
    private final int[] testCounts = Pattern.compile(",")
            .splitAsStream(System.getProperty(TEST_COUNTS_PROPERTY, ""))
            .filter(count -> !count.isEmpty())
            .mapToInt(Integer::parseInt)
            .toArray();
    private final ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    /** One for each thread that has ever been active. */
    private final List<ConnectionSet> threadConnections = new ArrayList<>();

    private final List<Client> clients = new ArrayList<>();
    private volatile int threadCount;
    private int nextThreadIndex;
    private int sampleCount;
    private long sampleStartNanos = System.nanoTime();
    private long nodeCpuNanos;
    private long ioCpuNanos;

    private static final class Client {
        final Connection connection;
        double framesPerSecond;

        Client(Connection connection) {
            this.connection = connection;
        }
    }

    IoThreadPool(ConnectionSet nodeConnections, long heapBytes) {
        this.nodeConnections = nodeConnections;
        this.maxThreadCount =
                IoThreadPolicy.computeMaxThreadCount(Runtime.getRuntime().availableProcessors(), heapBytes);
        this.policy = new IoThreadPolicy(maxThreadCount);
    }

    /** Any thread may call it. */
    int getThreadCount() {
        return threadCount;
    }

    void startSampling() {
        if (isEnabled()) {
            runSample();
        }
    }

    /** Ends the handshake of a client on {@code channel}, and takes its connection, which is on the loop of the node. */
    void establishClient(Channel channel, Connection connection, Session session, ByteBudget outputBudget) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_CLIENT_SOCKET_UNSENT_BYTES);
        connection.establish(session, outputBudget);
        if (isEnabled()) {
            clients.add(new Client(connection));
        }
        if (threadCount > 0) {
            nextThreadIndex = (nextThreadIndex + 1) % threadCount;
            connection.requestMove(threadConnections.get(nextThreadIndex));
        }
    }

    private boolean isEnabled() {
        return maxThreadCount > 0 || testCounts.length > 0;
    }

    private void runSample() {
        long nowNanos = System.nanoTime();
        long sampleNanos = Math.max(1, nowNanos - sampleStartNanos);
        sampleStartNanos = nowNanos;
        updateThreadCount(sampleNanos);

        clients.removeIf(client -> client.connection.isClosed());
        List<Client> activeClients = new ArrayList<>();
        for (Client client : clients) {
            int frameCount = client.connection.takeFrameCount();
            client.framesPerSecond +=
                    SAMPLE_WEIGHT * (frameCount * 1e9 / (double) sampleNanos - client.framesPerSecond);
            if (frameCount > 0) {
                activeClients.add(client);
            }
        }
        balanceClients(activeClients);
        nodeConnections.getLoop().schedule(activeClients.isEmpty() ? IDLE_SAMPLE_NANOS : SAMPLE_NANOS, this::runSample);
    }

    private void updateThreadCount(long sampleNanos) {
        long newNodeCpuNanos = getCpuNanos(nodeConnections);
        nodeConnections.getLoop().recordCpuTime(nodeCpuNanos == 0 ? 0 : newNodeCpuNanos - nodeCpuNanos, sampleNanos);
        long newIoCpuNanos =
                threadConnections.stream().mapToLong(this::getCpuNanos).sum();
        int newCount = testCounts.length > 0
                ? testCounts[sampleCount++ / SAMPLES_PER_TEST_COUNT % testCounts.length]
                : policy.updateThreadCount(
                        (double) (newNodeCpuNanos - nodeCpuNanos) / (double) sampleNanos,
                        (double) (newIoCpuNanos - ioCpuNanos) / (double) sampleNanos,
                        sampleNanos);
        nodeCpuNanos = newNodeCpuNanos;
        ioCpuNanos = newIoCpuNanos;
        while (threadConnections.size() < newCount) {
            ConnectionSet connections =
                    new ConnectionSet(nodeConnections.getLoop().createIoLoop());
            connections.getLoop().execute(connections::startTicking);
            threadConnections.add(connections);
        }
        threadCount = newCount;
    }

    private void balanceClients(List<Client> activeClients) {
        List<ConnectionSet> targets =
                threadCount == 0 ? List.of(nodeConnections) : threadConnections.subList(0, threadCount);
        int[] loopIndexes = activeClients.stream()
                .mapToInt(client -> targets.indexOf(client.connection.getOwner()))
                .toArray();
        int[] assigned = ConnectionBalancer.assignLoops(
                loopIndexes,
                activeClients.stream()
                        .mapToDouble(client -> client.framesPerSecond)
                        .toArray(),
                targets.size());
        for (int index = 0; index < assigned.length; index++) {
            if (assigned[index] != loopIndexes[index]) {
                activeClients.get(index).connection.requestMove(targets.get(assigned[index]));
            }
        }
    }

    private long getCpuNanos(ConnectionSet connections) {
        return threadBean.getThreadCpuTime(
                connections.getLoop().getEventLoop().threadProperties().id());
    }
}
