package io.arcstore.verification.history.search;

import java.util.List;

/** A string register, initially empty, with the operations of the published test histories. */
final class RegisterModel implements Model<String, RegisterModel.Call> {
    enum Kind {
        READ,
        WRITE,
        APPEND,
        COMPARE_AND_SET,
        FAILED_COMPARE_AND_SET
    }

    record Call(String key, Kind kind, String expected, String value) {}

    @Override
    public String getInitialState() {
        return "";
    }

    @Override
    public List<String> applyOperation(String state, Call call) {
        return switch (call.kind) {
            case READ -> state.equals(call.value) ? List.of(state) : List.of();
            case WRITE -> List.of(call.value);
            case APPEND -> List.of(state + call.value);
            case COMPARE_AND_SET -> state.equals(call.expected) ? List.of(call.value) : List.of();
            case FAILED_COMPARE_AND_SET -> state.equals(call.expected) ? List.of() : List.of(state);
        };
    }

    @Override
    public boolean isReadOnly(Call call) {
        return call.kind == Kind.READ || call.kind == Kind.FAILED_COMPARE_AND_SET;
    }

    static CheckResult checkCalls(List<TimedOperation<Call>> history, long maxStepCount) {
        return LinearizabilityChecker.checkPartitions(
                history,
                timed -> timed.operation().key(),
                (_, calls) -> LinearizabilityChecker.checkHistory(new RegisterModel(), calls, maxStepCount));
    }
}
