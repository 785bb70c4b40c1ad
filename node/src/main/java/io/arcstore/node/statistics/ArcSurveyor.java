package io.arcstore.node.statistics;

import io.arcstore.controller.split.PositionSamples;
import io.arcstore.controller.split.WritePattern;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SurveyRequest;
import io.arcstore.protocol.SurveyResponse;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** Answers the surveys of the controller from the replicas of this node. An answer is a hint and needs no confirmation. */
public final class ArcSurveyor {
    private final NodeContext context;
    private final ReplicaSet replicas;
    private boolean isScanning;

    public ArcSurveyor(NodeContext context, ReplicaSet replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    public void onRequest(SurveyRequest request, Consumer<Response> responder) {
        ArcReplica replica = request.arcId() == Arc.CONTROLLER_ID ? null : replicas.find(request.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine == null) {
            responder.accept(Response.Refusal.of(
                    ErrorCode.NOT_OWNER, "node " + context.nodeId() + " has no documents of arc " + request.arcId()));
            return;
        }
        switch (request) {
            case SurveyRequest.SurveyWrites _ -> surveyWrites(machine, responder);
            case SurveyRequest.SurveySize _ -> surveySize(machine.getArc(), responder);
        }
    }

    /** A sample that is large enough for a decision is cleared, so that two such samples are independent. */
    private void surveyWrites(ArcStateMachine machine, Consumer<Response> responder) {
        Arc arc = machine.getArc();
        List<Position> sample = machine.getWriteSample().getPositions().stream()
                .filter(arc.extent()::contains)
                .toList();
        Position collection = null;
        if (sample.size() >= WritePattern.MIN_SAMPLE_SIZE) {
            machine.getWriteSample().clearPositions();
            collection = PositionSamples.findBusyCollection(sample);
        }
        if (collection == null) {
            responder.accept(new SurveyResponse.WriteSurvey(arc, sample, null, null));
        } else {
            surveyCollection(arc, sample, collection, responder);
        }
    }

    private void surveyCollection(Arc arc, List<Position> sample, Position collection, Consumer<Response> responder) {
        Interval children = arc.extent().interval().intersect(Interval.ofDescendants(collection));
        context.store()
                .readRoots(
                        arc.extent().getLane(),
                        new long[] {collection.getRootHash()},
                        DamagedDataException.<Response>catchIn(view -> {
                            try (DocumentCursor cursor =
                                    view.openCursor(arc.extent().getLane(), children, true)) {
                                return new SurveyResponse.WriteSurvey(arc, sample, collection, cursor.advance());
                            }
                        }),
                        survey -> responder.accept(survey.orElseGet(this::createDamageRefusal)));
    }

    private void surveySize(Arc arc, Consumer<Response> responder) {
        if (isScanning) {
            responder.accept(Response.Refusal.of(
                    ErrorCode.OVERLOADED, "node " + context.nodeId() + " is already surveying an arc"));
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
        return Response.Refusal.of(ErrorCode.UNAVAILABLE, "the survey met damaged data on node " + context.nodeId());
    }

    private void continueScan(StoreSnapshot snapshot, SizeScan scan, Consumer<Response> responder) {
        snapshot.read(DamagedDataException.catchIn(scan::scanChunk), isComplete -> {
            if (isComplete.orElse(true)) {
                snapshot.close();
                isScanning = false;
                responder.accept(isComplete.isPresent() ? scan.createSurvey() : createDamageRefusal());
            } else {
                continueScan(snapshot, scan, responder);
            }
        });
    }
}
