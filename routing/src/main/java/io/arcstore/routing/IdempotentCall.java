package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call to an arc whose request may be repeated freely. */
final class IdempotentCall extends ArcCall {
    private final Supplier<Arc> arcFinder;
    private final Function<Arc, @Nullable Request> requestFactory;

    IdempotentCall(
            RouterContext context,
            ArcTarget target,
            Supplier<Arc> arcFinder,
            Function<Arc, @Nullable Request> requestFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context, target, timeoutNanos, callback);
        this.arcFinder = arcFinder;
        this.requestFactory = requestFactory;
    }

    @Override
    Arc findArc() {
        return arcFinder.get();
    }

    @Override
    @Nullable
    Request createRequest(Arc arc) {
        return requestFactory.apply(arc);
    }

    /**
     * A controller that is too busy to handle this attempt has not voided an unanswered one. A stale epoch voids later copies, but
     * another attempt may have caused it. The caller would answer CONDITION_FAILED with a new request, which would then take effect twice.
     */
    @Override
    Response.@Nullable ErrorResponse resolveRefusal(Attempt attempt, Response.ErrorResponse errorResponse) {
        if (attempt.request instanceof ControllerRequest request && mayBeApplied()) {
            if (errorResponse.code() == ErrorCode.OVERLOADED) {
                return null;
            }
            if (errorResponse.code() == ErrorCode.CONDITION_FAILED && !isIrreversible(request)) {
                return hasUnansweredAttempt()
                        ? Response.ErrorResponse.of(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "an unanswered attempt may have taken effect before a later change, so check the state"
                                        + " before you repeat it: " + errorResponse.message())
                        : null;
            }
        }
        return super.resolveRefusal(attempt, errorResponse);
    }

    /** No request undoes these, so a repetition only continues them. */
    private static boolean isIrreversible(ControllerRequest request) {
        return request instanceof ControllerRequest.SplitRoot || request instanceof ControllerRequest.FinalizeUpgrade;
    }
}
