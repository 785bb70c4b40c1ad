package io.arcstore.verification.simulation;

import io.arcstore.verification.history.Operation;
import java.util.List;

/** Damage that needs an operator's override, and the checks of what that override may drop. */
interface LossIncident {
    void injectDamage();

    /** Returns whether clients may be active during {@link #acceptLoss}. */
    boolean allowsLoad();

    /** Acts as the operator until every arc serves again, and checks the saved files. */
    void acceptLoss();

    /** Returns the history so far, rewritten so that it is linearizable if only the reported writes are missing. */
    List<Operation> listExpectedHistory();
}
