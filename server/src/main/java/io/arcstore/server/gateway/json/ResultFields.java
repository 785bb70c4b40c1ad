package io.arcstore.server.gateway.json;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.Location;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Stripe;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.model.json.JsonWriter.FieldName;
import io.arcstore.protocol.Backlog;
import io.arcstore.routing.Document;
import io.arcstore.routing.Page;
import java.util.Objects;

/** Adds the fields of a result to a JSON object. */
public final class ResultFields {
    private static final FieldName COORDINATE = new FieldName("coordinate");
    private static final FieldName DOCUMENT = new FieldName("document");

    private ResultFields() {}

    public static void addDocument(JsonWriter writer, Document document) {
        writer.addUtf8String(
                COORDINATE, PositionCodec.decodeUtf8Path(document.stored().position()));
        Versions.addVersion(writer, document.getVersion()).addDocument(DOCUMENT, document.getJson());
    }

    public static void addPage(JsonWriter writer, Page page) {
        writer.addLong("epoch", page.epoch())
                .addStrings("nodes", page.nodes())
                .addObjects(
                        "subrings",
                        page.subrings(),
                        subring -> writer.addString("path", subring.path())
                                .addObjects("documents", subring.documents(), document -> addDocument(writer, document))
                                .addString("cursor", subring.cursor()));
    }

    public static void addLocation(JsonWriter writer, Location location) {
        writer.addLong("epoch", location.epoch()).addObjects("arcs", location.arcs(), arc -> addArc(writer, arc));
    }

    private static void addArc(JsonWriter writer, Location.ArcLocation arc) {
        Location.Piece piece = arc.piece();
        writer.addLong("id", arc.id())
                .addString("leader", arc.leader())
                .addStrings("owners", arc.owners())
                .addString("start", Objects.toString(piece.start(), null))
                .addString("end", Objects.toString(piece.end(), null));
        Stripe stripe = piece.stripe();
        if (stripe != null) {
            writer.addLong("stripe_index", stripe.index()).addLong("stripe_count", stripe.count());
        }
    }

    public static void addStatus(JsonWriter writer, ClusterStatus status) {
        StatusSummary summary = StatusSummary.compute(status);
        writer.addLong("epoch", status.getEpoch())
                .addBoolean("is_draining", status.isDraining())
                .addBoolean("is_upgrade_pending", status.isUpgradePending())
                .addLong("backlog_records", summary.backlog().getTotalRecords())
                .addStrings("drained_nodes", status.topology().getCluster().drainedNodeIds())
                .addObjects(
                        "nodes", status.nodes(), node -> addNode(writer, node, status.topology(), summary.backlog()))
                .addObjects(
                        "resume_blockers",
                        summary.resumeBlockers(),
                        blocker -> writer.addString("node", blocker.node()).addString("reason", blocker.reason()))
                .addObjects(
                        "hottest_roots",
                        status.roots().hottest(),
                        hot -> addRoot(writer, status, hot.root())
                                .addLong("writes_per_second", Math.round(hot.writesPerSecond())))
                .addObjects(
                        "largest_roots",
                        status.roots().largest(),
                        large -> addRoot(writer, status, large.root())
                                .addLong("document_count", large.usage().documentCount())
                                .addLong("stored_bytes", large.usage().byteCount()))
                .addStrings("staleness_evidence", summary.stalenessEvidence())
                .addObjects(
                        "waiting_arcs",
                        summary.awaitedNodesByArc().entrySet(),
                        arc -> writer.addLong("id", arc.getKey()).addStrings("awaited_nodes", arc.getValue()))
                .addObjects(
                        "arcs_awaiting_controller",
                        summary.arcsAwaitingController(),
                        arcId -> writer.addLong("id", arcId))
                .addObjects("arcs_with_log_loss", summary.arcsWithLogLoss(), arcId -> writer.addLong("id", arcId));
    }

    private static JsonWriter addRoot(JsonWriter writer, ClusterStatus status, Position root) {
        return writer.addString("root", PositionCodec.decode(root).toString())
                .addLong("arc_count", status.topology().countArcs(root));
    }

    private static void addNode(JsonWriter writer, NodeReport node, Topology topology, Backlog backlog) {
        Member member = node.member();
        Usage usage = node.getUsage();
        writer.addString("id", member.id())
                .addString("address", member.address())
                .addString("zone", member.zone())
                .addDouble("weight", member.weight())
                .addString("version", node.getVersion())
                .addString("state", StatusSummary.describeState(node, topology))
                .addBoolean("is_disk_full", StatusSummary.isDiskFull(node))
                .addBoolean("is_reachable", node.isReachable())
                .addBoolean("is_leaving", member.isLeaving())
                .addLong("epoch", node.getEpoch())
                .addLong("backlog_records", backlog.getRecords(member.id()))
                .addLong("document_count", usage.documentCount())
                .addLong("stored_bytes", usage.byteCount())
                .addLong("replica_count", StatusSummary.countReplicas(node))
                .addLong("leader_count", StatusSummary.countLeaders(node))
                .addLong("recovering_replica_count", StatusSummary.countRecoveringReplicas(node, topology))
                .addLong("damaged_replica_count", StatusSummary.countDamagedReplicas(node))
                .addObject("counters", counters -> node.getCounters().forEach(counters::addLong));
    }
}
