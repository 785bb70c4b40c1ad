package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.routing.Document;
import io.arcstore.verification.history.HistoryRecorder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Sends single attempts to a random owner under a current or an old topology, as a client with a stale route would.
 * The router prefers the current leader, so without these calls followers and former owners would rarely be tested.
 */
final class DirectCaller {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_TOPOLOGY_COUNT = 16;

    private final ArcstoreClient client;
    private final Findings findings;
    private final long clientId = new SecureRandom().nextLong();
    private final AtomicLong lastSequence = new AtomicLong();
    private volatile List<Topology> topologies;

    DirectCaller(ArcstoreClient client, Findings findings) {
        this.client = client;
        this.findings = findings;
        this.topologies = List.of(client.fetchTopology());
    }

    synchronized void addTopology(Topology topology) {
        if (topology.getEpoch() > getNewestTopology().getEpoch()) {
            topologies = Stream.concat(Stream.of(topology), topologies.stream())
                    .limit(MAX_TOPOLOGY_COUNT)
                    .toList();
        }
    }

    Topology getNewestTopology() {
        return topologies.getFirst();
    }

    /** Sends one get or, less often, one put. */
    CompletableFuture<?> sendRandomCall(RootHistory root, RandomGenerator random) {
        List<Topology> candidates = topologies;
        Topology topology = candidates.get(random.nextBoolean() ? 0 : random.nextInt(candidates.size()));
        String coordinate = new CallGenerator(root, random).drawCoordinate();
        Arc arc = findArc(topology, coordinate);
        String nodeId = arc.owners().get(random.nextInt(arc.owners().size()));
        Member owner = Objects.requireNonNull(topology.findMember(nodeId));
        return random.nextInt(8) == 0 ? sendPut(root, coordinate, arc, owner) : sendGet(root, coordinate, arc, owner);
    }

    static Arc findArc(Topology topology, String coordinate) {
        return Objects.requireNonNull(topology.getArcIndex().findContaining(ClusterObserver.getPosition(coordinate)));
    }

    /** Sends a put routed by {@code arc}. It must not be accepted if a later epoch of that arc is already known. */
    CompletableFuture<?> sendPut(RootHistory root, String coordinate, Arc arc, Member owner) {
        Arc newestArc = getNewestTopology().getPlacement(arc.id()).arc();
        String value = root.createValue();
        RequestId requestId = new RequestId(clientId, lastSequence.incrementAndGet());
        Position rootPosition = ClusterObserver.getPosition(root.getCoordinate());
        List<Mutation> mutations = List.of(new Mutation(
                Mutation.Kind.PUT,
                ClusterObserver.getPosition(coordinate),
                RootHistory.encodeValue(value),
                Mutation.ANY_VERSION));
        LongFunction<CompletableFuture<Response>> sendAttempt = lowWatermark -> client.callNodeAsync(
                owner.address(),
                new Request.Write(
                        arc.id(), arc.getEpoch(), requestId, lowWatermark, false, false, rootPosition, mutations),
                TIMEOUT);
        HistoryRecorder.PendingWrite write = root.getRecorder()
                .invokeWrite(owner.id(), io.arcstore.verification.history.Mutation.put(coordinate, value));
        return sendAttempt
                .apply(0)
                .thenCompose(response -> response instanceof Response.ErrorResponse errorResponse
                                && errorResponse.code() == ErrorCode.STALE_FLOOR
                        ? sendAttempt.apply(errorResponse.appliedIndex())
                        : CompletableFuture.completedFuture(response))
                .thenAccept(response -> {
                    recordWrite(root, write, response);
                    if (newestArc.getEpoch() > arc.getEpoch()) {
                        findings.checkPromise(
                                Promise.EPOCH,
                                response instanceof Response.ErrorResponse,
                                () -> owner.id() + " accepted " + coordinate + " routed by " + arc + " after "
                                        + newestArc);
                    }
                });
    }

    private void recordWrite(RootHistory root, HistoryRecorder.PendingWrite write, Response response) {
        if (response instanceof Response.WriteResult result) {
            write.recordApplied(result.version());
            findings.incrementCount("direct writes applied");
            return;
        }
        ErrorCode code = ((Response.ErrorResponse) response).code();
        findings.incrementCount("direct writes " + code);
        if (code == ErrorCode.OUTCOME_UNKNOWN) {
            write.recordUnknown();
            root.countUnknownWrite();
        } else {
            write.recordRefused();
        }
    }

    private CompletableFuture<?> sendGet(RootHistory root, String coordinate, Arc arc, Member owner) {
        Request request = new Request.Read(
                arc.id(),
                arc.getEpoch(),
                ClusterObserver.getPosition(root.getCoordinate()),
                List.of(Scan.ofDocument(ClusterObserver.getPosition(coordinate))));
        HistoryRecorder.PendingRead read = root.getRecorder().invokeGet(owner.id(), coordinate);
        return client.callNodeAsync(owner.address(), request, TIMEOUT).thenAccept(response -> {
            if (response instanceof Response.ReadResult result) {
                read.recordResults(List.of(result.results().getFirst().documents().stream()
                        .map(stored -> root.observeDocument(new Document(stored)))
                        .toList()));
                findings.incrementCount("direct reads answered");
            } else {
                findings.incrementCount("direct reads refused or unanswered");
            }
        });
    }
}
