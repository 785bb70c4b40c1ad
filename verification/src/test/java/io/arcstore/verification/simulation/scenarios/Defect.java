package io.arcstore.verification.simulation.scenarios;

import java.util.List;

/** A defect that exists only in rewritten bytecode. {@link #run} is the scenario that must expose it, on the classes of its own loader. */
interface Defect extends Runnable {
    List<CodeChange> getChanges();

    /** Returns a regular expression for a part of the failure, so that an unrelated failure does not count. */
    String getSymptom();
}
