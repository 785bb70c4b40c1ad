package io.arcstore.server.http;

import io.arcstore.model.ErrorCode;
import io.arcstore.server.audit.AuditEvent;
import io.arcstore.server.audit.AuditLog;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.SocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The audit records of one response, except for the name of the token. */
public record HttpAudit(List<AuditEvent> events, @Nullable SocketAddress peer, String outcome) {
    static boolean isAudited(HttpResponseStatus status, List<AuditEvent> events) {
        return isRefusal(status) || (!events.isEmpty() && !status.equals(HttpResponseStatus.MISDIRECTED_REQUEST));
    }

    /** A refusal names the route and not the target, which can contain any text. */
    static HttpAudit create(
            Endpoint<?> endpoint, HttpResponseStatus status, List<AuditEvent> events, @Nullable SocketAddress peer) {
        if (!isRefusal(status)) {
            return new HttpAudit(
                    events, peer, status.equals(HttpResponseStatus.OK) ? AuditLog.SUCCESS : "HTTP_" + status.code());
        }
        AuditEvent refusal = AuditEvent.ofRefusal(
                "http_request", json -> json.addString("route", endpoint.method() + " " + endpoint.path()));
        ErrorCode code = status.equals(HttpResponseStatus.FORBIDDEN) ? ErrorCode.FORBIDDEN : ErrorCode.UNAUTHENTICATED;
        return new HttpAudit(List.of(refusal), peer, code.name());
    }

    public void addRecords(AuditLog log, @Nullable String tokenName) {
        events.forEach(event -> log.addRecord(event, tokenName, peer, outcome));
    }

    private static boolean isRefusal(HttpResponseStatus status) {
        return status.equals(HttpResponseStatus.UNAUTHORIZED) || status.equals(HttpResponseStatus.FORBIDDEN);
    }
}
