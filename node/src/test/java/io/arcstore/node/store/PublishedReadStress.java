package io.arcstore.node.store;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.LL_Result;
import org.openjdk.jcstress.infra.results.L_Result;

/**
 * Races the event loop against an I/O thread on real cores; {@code scripts/stress} runs it. A result has the versions of two documents that
 * are always written together.
 */
public final class PublishedReadStress {
    private PublishedReadStress() {}

    @JCStressTest
    @State
    @Outcome(
            id = {"1 1", "2 2", "declined"},
            expect = ACCEPTABLE)
    @Outcome(expect = FORBIDDEN, desc = "A part of a batch")
    public static class HitDuringABatch {
        private final ReplicaFixture replica = new ReplicaFixture();

        public HitDuringABatch() {
            replica.readRoot();
        }

        @Actor
        public void applyBatch() {
            replica.appendEntry();
            replica.applyEntry();
        }

        @Actor
        public void readRoot(L_Result result) {
            result.r1 = replica.readRoot();
        }
    }

    @JCStressTest
    @State
    @Outcome(
            id = {"1 1, 2 2", "2 2, 2 2", "declined, 2 2"},
            expect = ACCEPTABLE)
    @Outcome(expect = FORBIDDEN, desc = "A part of a batch, or a stale fill")
    public static class MissDuringABatchAndItsStoreWrite {
        private final ReplicaFixture replica = new ReplicaFixture();

        @Actor
        public void applyBatch() {
            replica.appendEntry();
            replica.applyEntry();
            replica.writeStore();
        }

        @Actor
        public void readRoot(LL_Result result) {
            result.r1 = replica.readRoot();
        }

        @Arbiter
        public void readCache(LL_Result result) {
            result.r2 = replica.readRoot();
        }
    }

    /** The changes move from the overlay to the store, and must be in one of them at every moment. */
    @JCStressTest
    @State
    @Outcome(id = "2 2", expect = ACCEPTABLE)
    @Outcome(expect = FORBIDDEN, desc = "An applied write is missing")
    public static class MissDuringAStoreWrite {
        private final ReplicaFixture replica = new ReplicaFixture();

        public MissDuringAStoreWrite() {
            replica.appendEntry();
            replica.applyEntry();
        }

        @Actor
        public void writeStore() {
            replica.writeStore();
        }

        @Actor
        public void readRoot(L_Result result) {
            result.r1 = replica.readRoot();
        }
    }

    @JCStressTest
    @State
    @Outcome(
            id = {"1 1", "2 2", "declined"},
            expect = ACCEPTABLE)
    @Outcome(expect = FORBIDDEN, desc = "The documents of a discarded state are reported as absent")
    public static class MissDuringASnapshotInstallation {
        private final ReplicaFixture replica = new ReplicaFixture();

        @Actor
        public void installSnapshot() {
            replica.installSnapshot();
        }

        @Actor
        public void readRoot(L_Result result) {
            result.r1 = replica.readRoot();
        }
    }

    @JCStressTest
    @State
    @Outcome(
            id = {"false, 1 1", "false, 2 2", "true, 2 2"},
            expect = ACCEPTABLE)
    @Outcome(expect = FORBIDDEN, desc = "A probe omits the term or the index of an acknowledged entry")
    public static class ProbeDuringAnAcknowledgement {
        private final ReplicaFixture replica = new ReplicaFixture();
        /** Stands for the socket. */
        private volatile boolean isAcknowledged;

        @Actor
        public void acknowledgeEntry() {
            replica.appendEntry();
            isAcknowledged = true;
        }

        @Actor
        public void probeReplica(LL_Result result) {
            result.r1 = isAcknowledged;
            result.r2 = replica.probeRoot();
        }
    }
}
