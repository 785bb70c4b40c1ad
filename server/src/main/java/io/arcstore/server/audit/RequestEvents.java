package io.arcstore.server.audit;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.write.Statement;
import io.arcstore.routing.ExportPage;
import io.arcstore.server.audit.AuditEvent.Category;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives the events of native requests. Each detail is named explicitly, because some requests hold credentials. */
final class RequestEvents {
    /** Each of these stands for a step of an operation that sends many. */
    private static final AuditEvent EXPORT = new AuditEvent(Category.DATA, "export", _ -> {});

    private static final AuditEvent BACKUP = new AuditEvent(Category.ADMIN, "backup", _ -> {});
    private static final AuditEvent RESTORE = new AuditEvent(Category.ADMIN, "restore", _ -> {});

    private static final Pattern WORD_BOUNDARY = Pattern.compile("(?<=.)(?=[A-Z])");

    private RequestEvents() {}

    /** Allocates nothing for a request without events. */
    static List<AuditEvent> listEvents(Request request, Supplier<@Nullable Topology> topology) {
        return switch (request) {
            case Request.Read read -> ExportPage.isExportRead(read) ? List.of(EXPORT) : List.of();
            case Request.TentativeRead tentative -> listEvents(tentative.read(), topology);
            case Request.Probe _ -> List.of();
            case Request.Write write -> write.isRestore() ? List.of(RESTORE) : listRecursiveDeletes(write);
            case BackupRequest.CaptureArc capture -> capture.isRetained() ? List.of(BACKUP) : List.of();
            case BackupRequest.CaptureInterval _, BackupRequest.ReadCapturedArc _ -> List.of(BACKUP);
            case BackupRequest.AdvanceArcVersion _, RestoreRequest.StartTask _ -> List.of(RESTORE);
            case ControllerRequest.ChangeMembers change ->
                change.isDryRun()
                        ? List.of()
                        : createEvents(change.change(), json -> addMemberChange(json, change.change()));
            case ControllerRequest change -> createEvents(change, describeChange(change, topology.get()));
            case Request.Initialize _ -> createEvents(request, _ -> {});
            case Request.DeclareNodesLost lost ->
                createEvents(
                        request,
                        json -> json.addStrings("nodes", lost.nodeIds())
                                .addBoolean("accepts_loss", lost.acceptsLogLoss()));
            case ScrubRequest.RepairDamage repair ->
                createEvents(request, json -> json.addBoolean("accepts_loss", repair.acceptsLoss()));
            case ArchiveRequest.CheckDestination check when check.createsArchive() -> createEvents(request, _ -> {});
            default -> List.of();
        };
    }

    /** Returns a key that is equal for the steps of one operation, or null if {@code event} is a whole operation. */
    static @Nullable Object findRepetitionKey(Request request, AuditEvent event) {
        if (request instanceof ControllerRequest.SplitRoot split) {
            return List.of(split.coordinate(), split.layout());
        }
        return event.equals(EXPORT) || event.equals(BACKUP) || event.equals(RESTORE) ? event.action() : null;
    }

    /** Returns the name of the type of {@code request} in snake case. */
    static String formatAction(Object request) {
        return WORD_BOUNDARY
                .matcher(request.getClass().getSimpleName())
                .replaceAll("_")
                .toLowerCase(Locale.ROOT);
    }

    private static List<AuditEvent> createEvents(Object request, @Nullable Consumer<JsonWriter> details) {
        return details == null ? List.of() : List.of(new AuditEvent(Category.ADMIN, formatAction(request), details));
    }

    private static List<AuditEvent> listRecursiveDeletes(Request.Write write) {
        List<AuditEvent> events = List.of();
        for (Mutation mutation : write.mutations()) {
            if (mutation.kind() == Mutation.Kind.DELETE_SUBTREE) {
                events = addRecursiveDelete(events, mutation.position());
            }
        }
        for (Statement statement : write.statements()) {
            if (statement.deletesSubtree()) {
                events = addRecursiveDelete(events, statement.position());
            }
        }
        return events;
    }

    private static List<AuditEvent> addRecursiveDelete(List<AuditEvent> events, Position position) {
        // The node refuses a longer position, which the queue must not retain.
        if (position.bytes().length > Position.MAX_BYTES) {
            return events;
        }
        List<AuditEvent> extended = events.isEmpty() ? new ArrayList<>() : events;
        extended.add(AuditEvent.ofRecursiveDelete(() -> formatPosition(position)));
        return extended;
    }

    private static String formatPosition(Position position) {
        try {
            return PositionCodec.decode(position).toString();
        } catch (RuntimeException _) {
            // The client has sent a malformed position.
            return "";
        }
    }

    /** Returns null for a request that changes nothing, or that only nodes send. */
    private static @Nullable Consumer<JsonWriter> describeChange(
            ControllerRequest request, @Nullable Topology topology) {
        return switch (request) {
            case ControllerRequest.CreateToken create -> json -> addToken(json, create.token());
            case ControllerRequest.RevokeToken revoke ->
                json -> {
                    if (topology != null) {
                        topology.getCluster().tokens().stream()
                                .filter(token -> token.digest().equals(revoke.digest()))
                                .forEach(token -> json.addString("name", token.name()));
                    }
                };
            case ControllerRequest.ChangeSettings settings -> json -> addSettings(json, settings);
            case ControllerRequest.Drain drain -> json -> json.addStrings("nodes", drain.nodeIds());
            case ControllerRequest.StartMaintenance start -> json -> json.addStrings("nodes", start.nodeIds());
            case ControllerRequest.EndMaintenance end -> json -> json.addStrings("nodes", end.nodeIds());
            case ControllerRequest.RebuildNodes rebuild -> json -> json.addStrings("nodes", rebuild.nodeIds());
            case ControllerRequest.SplitRoot split -> json -> json.addString("coordinate", split.coordinate());
            case ControllerRequest.FinalizeUpgrade upgrade ->
                json -> json.addString("release", upgrade.release().version());
            case ControllerRequest.CreateFeed create ->
                json -> json.addString("name", create.feed().name())
                        .addString("id", Long.toString(create.feed().id()));
            case ControllerRequest.DeleteFeed delete -> json -> json.addString("id", Long.toString(delete.feedId()));
            case ControllerRequest.CreateIndex create ->
                json -> json.addString("name", create.definition().name())
                        .addString("pattern", create.definition().pattern());
            case ControllerRequest.DeleteIndex delete ->
                json -> {
                    if (topology != null) {
                        topology.getCluster().getIndexCatalog().indexes().stream()
                                .filter(index -> index.id() == delete.indexId())
                                .forEach(index -> json.addString(
                                        "name", index.definition().name()));
                    }
                };
            case ControllerRequest.BeginRestore begin ->
                json -> json.addString("coordinate", begin.run().target());
            case ControllerRequest.Resume _,
                    ControllerRequest.StartArchive _,
                    ControllerRequest.StopArchive _,
                    ControllerRequest.EndRestore _ -> _ -> {};
            case ControllerRequest.ConfirmTopology _,
                    ControllerRequest.SubmitReports _,
                    ControllerRequest.AwaitFences _,
                    ControllerRequest.CheckDrain _,
                    ControllerRequest.RankRoots _,
                    ControllerRequest.StartFeed _,
                    ControllerRequest.ConfirmArchive _,
                    ControllerRequest.ListIndexes _,
                    ControllerRequest.ChangeMembers _,
                    ControllerRequest.RecordRestoreProgress _ -> null;
        };
    }

    private static void addToken(JsonWriter json, AccessToken token) {
        json.addString("name", token.name())
                .addString("role", token.role().getName())
                .addStrings(
                        "prefixes",
                        token.prefixes().stream().map(Coordinate::toString).toList())
                .addString(
                        "expires_at",
                        token.hasExpiry()
                                ? Instant.ofEpochMilli(token.expiresAtMillis()).toString()
                                : null);
    }

    private static void addSettings(JsonWriter json, ControllerRequest.ChangeSettings settings) {
        addSetting(json, "migration_bytes_per_second", settings.migrationBytesPerSecond());
        addSetting(json, "max_arc_bytes", settings.maxArcBytes());
        addSetting(json, "rebuild_delay_millis", settings.rebuildDelayMillis());
        addSetting(json, "replication_factor", settings.replicationFactor());
        addSetting(json, "auto_recovery_delay_millis", settings.autoRecoveryDelayMillis());
    }

    private static void addSetting(JsonWriter json, String name, @Nullable Number value) {
        if (value != null) {
            json.addLong(name, value.longValue());
        }
    }

    private static void addMemberChange(JsonWriter json, ControllerRequest.MemberChange change) {
        switch (change) {
            case ControllerRequest.AddNodes add ->
                json.addStrings("nodes", add.members().stream().map(Member::id).toList());
            case ControllerRequest.RemoveNodes remove -> json.addStrings("nodes", remove.nodeIds());
            case ControllerRequest.ReplaceNode replace ->
                json.addStrings("nodes", List.of(replace.oldNodeId(), replace.newNodeId()));
            case ControllerRequest.SetWeight set ->
                json.addStrings("nodes", List.of(set.nodeId())).addDouble("weight", set.weight());
        }
    }
}
