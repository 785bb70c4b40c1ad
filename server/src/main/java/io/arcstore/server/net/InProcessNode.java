package io.arcstore.server.net;

import io.arcstore.client.Addresses;
import io.arcstore.client.LocalNode;
import io.arcstore.model.Topology;
import io.arcstore.node.read.ReadCaller;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.server.monitoring.RequestMonitor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the client that serves HTTP requests read from the {@link PublishedReader} of its own node. */
final class InProcessNode implements LocalNode {
    /** Further reads use the connection to the node, whose queue serves it in turn with those of other clients. */
    private static final int MAX_ACTIVE_READS = 256;

    private final NodeConfiguration configuration;
    private final ClientSession.Shared shared;
    private final AtomicInteger activeReadCount = new AtomicInteger();

    InProcessNode(NodeConfiguration configuration, ClientSession.Shared shared) {
        this.configuration = configuration;
        this.shared = shared;
    }

    @Override
    public String getId() {
        return configuration.member().id();
    }

    @Override
    public Topology getTopology() {
        return Objects.requireNonNull(shared.node().get().getTopology());
    }

    @Override
    public String getToken() {
        return configuration.credentials().getPresentedToken();
    }

    @Override
    public SignedHistory getHistory() {
        return configuration
                .credentials()
                .signHistory(getTopology())
                .withProvisionalEpoch(shared.node().get().getProvisionalEpoch());
    }

    /** Behind a NAT, a node may not reach its own advertised address. The result keeps that host for the check of the certificate. */
    @Override
    public @Nullable InetSocketAddress findOwnSocket(String address) {
        if (!address.equals(configuration.member().address())) {
            return null;
        }
        InetSocketAddress listener = configuration.listenAddress();
        InetAddress host =
                listener.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : listener.getAddress();
        try {
            return new InetSocketAddress(
                    InetAddress.getByAddress(Addresses.parseAddress(address).getHostString(), host.getAddress()),
                    listener.getPort());
        } catch (UnknownHostException failure) {
            throw new IllegalStateException("the listen address " + listener + " is no IP address", failure);
        }
    }

    @Override
    public void offerRequest(Request request, Executor loop, Consumer<Response> onResponse, Runnable onDeclined) {
        Call call = new Call(request, loop, onResponse, onDeclined);
        if (activeReadCount.incrementAndGet() > MAX_ACTIVE_READS) {
            call.onDeclined();
        } else {
            shared.nodeLoop()
                    .runGuarded(() -> shared.node().get().getPublishedReader().offerRequest(request, call));
        }
    }

    private final class Call implements ReadCaller {
        private final long startNanos = System.nanoTime();
        private final Request request;
        private final Executor loop;
        private final Consumer<Response> responder;
        private final Runnable fallback;

        Call(Request request, Executor loop, Consumer<Response> responder, Runnable fallback) {
            this.request = request;
            this.loop = loop;
            this.responder = responder;
            this.fallback = fallback;
        }

        @Override
        public RequestClass getRequestClass() {
            return RequestClass.SMALL;
        }

        @Override
        public void postTask(Runnable task) {
            try {
                loop.execute(() -> shared.nodeLoop().runGuarded(task));
            } catch (RejectedExecutionException _) {
                // The node has stopped, and has closed the connection of the caller.
            }
        }

        @Override
        public void onResponse(Response response) {
            activeReadCount.decrementAndGet();
            if (!(request instanceof Request.Probe)) {
                shared.monitor()
                        .recordRequest(request, response, getRequestClass(), startNanos, RequestMonitor.NOT_QUEUED);
            }
            responder.accept(response);
        }

        @Override
        public void onDeclined() {
            activeReadCount.decrementAndGet();
            fallback.run();
        }
    }
}
