package io.arcstore.node.crossarc;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.ReadRound.Query;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.ReadMemory;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.routing.CommitPausePolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves reads that span partitions. Equal reads that arrive during a {@link ReadRound} share the next one, so the load that a
 * popular page puts on the partitions is bounded.
 */
final class ReadCoordinator {
    private static final int MAX_ROUNDS = 2048;
    private static final int MAX_WAITING_READS = 2048;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final NodePartitionAccess.Services services;
    private final ReadMemory roundMemory;
    private final ReadMemory scanMemory;
    private final CommitPausePolicy commitPausePolicy = new CommitPausePolicy();

    /** For each query with a round in progress, the reads that wait for the next round. */
    private final Map<RoundKey, List<Reader>> waitingReaders = new HashMap<>();

    /** Readers that accept only a small result do not wait for a round that builds a large one. */
    private record RoundKey(Query query, boolean isSmallOnly) {}

    private record Reader(ReplyChannel channel, BooleanSupplier isAbandoned, Consumer<Response> responder) {}

    ReadCoordinator(
            NodeContext context,
            ReplicaRegistry replicas,
            ReadConfirmer confirmer,
            PartitionRouter router,
            ReadMemory scanMemory) {
        this.context = context;
        this.replicas = replicas;
        this.services = new NodePartitionAccess.Services(
                context.scheduler(),
                router,
                confirmer,
                new EmptyIntervals(context.scheduler(), router),
                new PrimaryCache());
        this.roundMemory = new ReadMemory(context.scheduler(), context.options().memory());
        this.scanMemory = scanMemory;
    }

    void onRead(Request.Read read, ReplyChannel channel, BooleanSupplier isAbandoned, Consumer<Response> responder) {
        context.counters().increment(Counter.CROSS_ARC_READS);
        ArcReplica replica = replicas.find(read.arcId());
        if (replica == null) {
            // A read comes here also after a scan that has met an intent, and a move can end during that scan.
            responder.accept(new ErrorResponses(context, replicas)
                    .createNotOwner(read.arcId(), read.root(), "has no replica of"));
            return;
        }
        Query query = new Query(replica, Objects.requireNonNull(read.root()), read.scans());
        RoundKey key = new RoundKey(query, channel.getRequestClass() == RequestClass.SMALL);
        Reader reader = new Reader(channel, isAbandoned, responder);
        List<Reader> waiting = waitingReaders.get(key);
        if (waiting == null ? waitingReaders.size() >= MAX_ROUNDS : waiting.size() >= MAX_WAITING_READS) {
            context.counters().increment(Counter.OVERLOAD_REFUSALS);
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.OVERLOADED, "node " + context.nodeId() + " coordinates too many reads across arcs"));
        } else if (waiting == null) {
            startRound(key, List.of(reader));
        } else {
            waiting.add(reader);
        }
    }

    private void startRound(RoundKey key, List<Reader> readers) {
        Query query = key.query();
        List<Reader> waiting = new ArrayList<>();
        waitingReaders.put(key, waiting);
        // A round for small results takes nothing from its channel but the class.
        ReplyChannel channel =
                readers.size() == 1 || key.isSmallOnly() ? readers.getFirst().channel() : ReplyChannel.UNBUFFERED;
        new ReadRound(
                        context,
                        services,
                        roundMemory,
                        commitPausePolicy,
                        query,
                        channel,
                        () -> readers.stream()
                                .allMatch(reader -> reader.isAbandoned().getAsBoolean()),
                        (response, releaseAction) -> {
                            waitingReaders.remove(key);
                            if (!waiting.isEmpty()) {
                                startRound(key, waiting);
                            }
                            new Delivery(query, response, releaseAction).sendResponses(readers);
                        })
                .start();
    }

    /** Sends the response of a round to its readers, then releases its memory. Each copy of a large one needs a reservation. */
    private final class Delivery {
        private final Query query;
        private final Response response;
        private final Runnable releaseAction;
        private int remainingCount;

        Delivery(Query query, Response response, Runnable releaseAction) {
            this.query = query;
            this.response = response;
            this.releaseAction = releaseAction;
        }

        void sendResponses(List<Reader> readers) {
            remainingCount = readers.size();
            long byteCount =
                    response instanceof Response.ReadResult result ? ReplyBytes.sumResults(result.results()) : 0;
            for (Reader reader : readers) {
                if (byteCount <= scanMemory.getSmallBytes()) {
                    sendResponse(reader, response);
                } else {
                    scanMemory.reserveBytes(byteCount, true, createRequester(reader), releaseCopy -> {
                        sendResponse(reader, response);
                        releaseCopy.run();
                    });
                }
            }
        }

        private ReadMemory.Requester createRequester(Reader reader) {
            return new ReadMemory.Requester() {
                @Override
                public ReplyChannel getChannel() {
                    return reader.channel();
                }

                @Override
                public boolean isAbandoned() {
                    return reader.isAbandoned().getAsBoolean();
                }

                @Override
                public void onRefused(ErrorCode code, String reason) {
                    List<String> nodes = ((Response.ReadResult) response).nodes();
                    sendResponse(
                            reader,
                            query.createRefusal(context.nodeId(), code, reason).withNodes(nodes));
                }
            };
        }

        private void sendResponse(Reader reader, Response sent) {
            reader.responder().accept(sent);
            if (--remainingCount == 0) {
                releaseAction.run();
            }
        }
    }
}
