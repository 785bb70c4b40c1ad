package io.arcstore.node.statistics;

import io.arcstore.controller.split.PositionSamples;
import io.arcstore.controller.split.WritePattern;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StatisticsRequest;
import io.arcstore.protocol.StatisticsResponse;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** Answers the controller's requests for statistics from the replicas of this node. An answer is a hint and needs no confirmation. */
public final class StatisticsCollector {
    /** Those of about 500 checkouts per second. */
    private static final int MIN_PRIMARY_INTENTS = 8;

    private static final double SATURATED_UTILIZATION = 0.95;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private boolean isScanning;

    public StatisticsCollector(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    public void onRequest(StatisticsRequest request, Consumer<Response> responder) {
        ArcReplica replica = request.arcId() == Arc.CONTROLLER_ID ? null : replicas.find(request.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine == null) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.NOT_OWNER, "node " + context.nodeId() + " has no documents of arc " + request.arcId()));
            return;
        }
        switch (request) {
            case StatisticsRequest.GetWriteStatistics _ -> collectWriteStatistics(machine, responder);
            case StatisticsRequest.GetSizeStatistics _ -> collectSizeStatistics(machine.getArc(), responder);
        }
    }

    /** A sample that is large enough for a decision is cleared, so that two such samples are independent. */
    private void collectWriteStatistics(ArcStateMachine machine, Consumer<Response> responder) {
        Arc arc = machine.getArc();
        List<Position> sample = machine.getWriteSample().getPositions().stream()
                .filter(arc.extent()::contains)
                .toList();
        Position collection = null;
        if (sample.size() >= WritePattern.MIN_SAMPLE_SIZE) {
            machine.getWriteSample().clearPositions();
            collection = PositionSamples.findBusyCollection(sample);
        }
        boolean isUnsaturatedPrimary =
                machine.getTransactionRows().getSecondaries().getVisibleIntentCount() >= MIN_PRIMARY_INTENTS
                        && context.scheduler().getUtilization() < SATURATED_UTILIZATION;
        if (collection == null) {
            responder.accept(new StatisticsResponse.WriteStatistics(arc, sample, null, null, isUnsaturatedPrimary));
        } else {
            collectCollectionStatistics(arc, sample, collection, isUnsaturatedPrimary, responder);
        }
    }

    private void collectCollectionStatistics(
            Arc arc,
            List<Position> sample,
            Position collection,
            boolean isUnsaturatedPrimary,
            Consumer<Response> responder) {
        Interval children = arc.extent().interval().intersect(Interval.ofDescendants(collection));
        context.store()
                .readRoots(
                        arc.extent().getKeyPrefix(),
                        new long[] {collection.getRootHash()},
                        DamagedDataException.<Response>catchIn(view -> {
                            try (DocumentCursor cursor =
                                    view.openCursor(arc.extent().getKeyPrefix(), children, true)) {
                                return new StatisticsResponse.WriteStatistics(
                                        arc, sample, collection, cursor.advance(), isUnsaturatedPrimary);
                            }
                        }),
                        statistics -> responder.accept(statistics.orElseGet(this::createDamageRefusal)));
    }

    private void collectSizeStatistics(Arc arc, Consumer<Response> responder) {
        if (isScanning) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.OVERLOADED, "node " + context.nodeId() + " is already scanning an arc"));
            return;
        }
        isScanning = true;
        StoreSnapshot snapshot = context.store().openSnapshot();
        SizeScan scan = new SizeScan(
                arc,
                context.store().getUsage(arc.id()),
                context.topology().get().getSettings().rootDepths());
        continueScan(snapshot, scan, responder);
    }

    private Response createDamageRefusal() {
        return Response.ErrorResponse.of(
                ErrorCode.UNAVAILABLE, "the scan met damaged data on node " + context.nodeId());
    }

    private void continueScan(StoreSnapshot snapshot, SizeScan scan, Consumer<Response> responder) {
        snapshot.read(DamagedDataException.catchIn(scan::scanChunk), isComplete -> {
            if (isComplete.orElse(true)) {
                snapshot.close();
                isScanning = false;
                responder.accept(isComplete.isPresent() ? scan.createStatistics() : createDamageRefusal());
            } else {
                continueScan(snapshot, scan, responder);
            }
        });
    }
}
