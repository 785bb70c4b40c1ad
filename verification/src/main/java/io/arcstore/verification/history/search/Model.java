package io.arcstore.verification.history.search;

import java.util.List;

/**
 * A sequential specification.
 *
 * @param <S> an immutable state with value-based {@code equals} and {@code hashCode}
 * @param <O> a request together with its recorded response; its {@code toString} appears in counterexamples
 */
public interface Model<S, O> {
    S getInitialState();

    /** Returns every state that can follow {@code operation}: none if its response is impossible in {@code state}. */
    List<S> applyOperation(S state, O operation);

    /**
     * Returns true only if {@code operation} has at most one successor and can never make another operation
     * impossible. The search linearizes such an operation as soon as it is possible and tries no alternative.
     */
    boolean isReadOnly(O operation);

    /** Says why {@link #applyOperation} returned no state for these arguments. */
    default String explainRejection(S state, O operation) {
        return "the state is " + state;
    }
}
