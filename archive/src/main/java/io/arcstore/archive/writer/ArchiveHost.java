package io.arcstore.archive.writer;

import io.arcstore.archive.format.Manifest;
import io.arcstore.model.Arc;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The node that an archive is written on. Any thread may call it. Calls block for a bounded time, and fail with an ArcstoreException. */
public interface ArchiveHost {
    /**
     * What all arcs have reported.
     *
     * @param clockSecond the median of the clocks of their leaders
     * @param completeSecond all record their changes from this second on; 0 while one cannot tell
     * @param retainedSecond all still have their changes from this second on
     * @param resolvedSecond none gets another change before this second
     * @param newestSecond that of the newest change
     * @param gapSecond that of the newest accepted loss, or 0
     * @param leaderIds the nodes that have answered
     */
    record ArcSurvey(
            long clockSecond,
            long completeSecond,
            long retainedSecond,
            long resolvedSecond,
            long newestSecond,
            long gapSecond,
            List<String> leaderIds) {}

    /** Reads changes in the order of their keys. */
    interface ChangeStream {
        /** Returns the next changes, perhaps none, or null at the end. */
        @Nullable
        List<ChangeRecord> readChanges() throws InterruptedException;
    }

    /** Reads the documents of one snapshot in the order of their positions. */
    interface DocumentStream extends AutoCloseable {
        /** Returns a second from which the snapshot has the effect of no change. */
        long getEndSecond();

        /** Returns the next documents, or none at the end. */
        List<StoredDocument> readDocuments() throws InterruptedException;

        @Override
        void close();
    }

    Topology getTopology();

    /** Returns the changes of the index definitions that this node has seen, ascending, with the seconds of its own clock. */
    List<Manifest.IndexSet> listIndexHistory();

    /**
     * Asks the leaders of all arcs, which must record changes by settings of {@code createdEpoch} or later.
     *
     * @param endSecond the arcs try to resolve the seconds before it; 0 for none
     */
    ArcSurvey surveyArcs(long createdEpoch, long endSecond) throws InterruptedException;

    /** Records that all arcs have the settings of {@code createdEpoch}, so that one which loses them reports a gap. */
    void confirmArchive(long createdEpoch) throws InterruptedException;

    /** Returns disjoint arcs that cover {@code interval}, or null while some are unknown. */
    @Nullable
    List<Arc> findCoveringArcs(Interval interval) throws InterruptedException;

    /** Does not block. The result is an error soon after the node has become silent. */
    CompletableFuture<Response> callNode(String nodeId, Request request, Duration timeout);

    /** Opens the changes of {@code filter} in resolved seconds. {@code endSecond} is exclusive. */
    ChangeStream openChanges(long createdEpoch, ChangeFilter filter, long firstSecond, long endSecond)
            throws InterruptedException;

    /** Opens a local replica that has every change before the first second of {@code request}. */
    DocumentStream openDocuments(ArchiveRequest.WriteBaseFile request) throws InterruptedException;
}
