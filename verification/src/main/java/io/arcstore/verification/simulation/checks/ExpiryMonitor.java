package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.node.Node;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.CallInterceptor;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the expiry time of every document through the committed change sets.
 *
 * <ul>
 *   <li>A leader expires only a document whose present expiry time its clock has reached.
 *   <li>Each expiry enters the history as a delete, at its first application, so the linearizability check and the feeds cover it.
 *   <li>Each acknowledged write has set, kept or cleared the time as its operations ask, and each read returns that of its version.
 * </ul>
 */
public final class ExpiryMonitor implements CallInterceptor {
    private final NavigableMap<Position, Long> currentTimes = new TreeMap<>();
    private final Map<DocumentVersion, Transition> transitions = new HashMap<>();
    /** The highest clock of a leader that has evaluated an expiry of each position. */
    private final Map<Position, Long> evaluationSeconds = new HashMap<>();

    private final Set<List<Long>> appliedEntries = new HashSet<>();
    /** A page can return the put of an intent before any replica has applied it. */
    private final List<Runnable> deferredChecks = new ArrayList<>();

    private @Nullable SimulatedCluster cluster;

    private record DocumentVersion(Position position, long version) {}

    private record Transition(long previousTime, long expiresAt, long commitSecond) {}

    /** The monitor must then be {@linkplain #attachTo attached} before the first write. */
    public ClusterConfig addTo(ClusterConfig config) {
        return config.withNodeFactory((nodeId, options, ports) -> {
            Node node = config.nodeFactory().createNode(nodeId, options, ports);
            node.getReplicas().getChangeSetListeners().add(new NodeListener((EventLoop) ports.scheduler()));
            return node;
        });
    }

    public void attachTo(SimulatedCluster attached) {
        cluster = attached;
    }

    /** No write may be in progress, and none may have been lost. */
    public void checkCalls() {
        deferredChecks.forEach(Runnable::run);
        getCluster().getEnvironment().coverage().add("expiry_times_checked", deferredChecks.size());
    }

    @Override
    public void onPage(Page page) {
        page.subrings().stream()
                .flatMap(subring -> subring.documents().stream())
                .map(document -> document.stored())
                .forEach(stored ->
                        deferredChecks.add(() -> checkRead(stored.position(), stored.version(), stored.expiresAt())));
    }

    @Override
    public void onCommitted(List<Operation> operations, WriteResult result) {
        for (OperationResult operationResult : result.results()) {
            if (operationResult instanceof OperationResult.FoundDocument found && found.version() < result.version()) {
                Position position = getPosition(operations.get(found.operationIndex()));
                deferredChecks.add(() -> checkRead(position, found.version(), found.expiresAt()));
            }
        }
        operations.stream()
                .filter(operation -> operation.action().isWrite())
                .map(ExpiryMonitor::getPosition)
                .distinct()
                .forEach(position -> deferredChecks.add(() -> checkWrite(operations, position, result.version())));
    }

    private void checkRead(Position position, long version, long expiresAt) {
        Transition transition = transitions.get(new DocumentVersion(position, version));
        // A new arc takes some writes before it logs change sets.
        if (expiresAt != (transition == null ? ExpiryTimes.NEVER : transition.expiresAt())) {
            throw new AssertionError("a read of " + position + " has the expiry time " + expiresAt
                    + ", but its version has " + transition);
        }
    }

    private void checkWrite(List<Operation> operations, Position position, long version) {
        Transition transition = transitions.get(new DocumentVersion(position, version));
        if (transition == null) {
            return;
        }
        Expiry expected = Expiry.fromTime(transition.previousTime());
        for (Operation operation : operations) {
            io.arcstore.protocol.write.Operation action = operation.action();
            boolean isDeletedSubtree = action instanceof io.arcstore.protocol.write.Operation.Delete delete
                    && delete.isRecursive()
                    && position.startsWith(getPosition(operation));
            if (isDeletedSubtree
                    || (getPosition(operation).equals(position)
                            && action.isWrite()
                            && (action.expiry() != null || !action.readsDocument()))) {
                expected = action.expiry();
            }
        }
        // The time of a change set is at least the clock of the leader at the evaluation.
        boolean isExpected = expected instanceof Expiry.After after
                ? transition.expiresAt() != ExpiryTimes.NEVER
                        && transition.expiresAt() <= transition.commitSecond() + 1 + after.ttlSeconds()
                : transition.expiresAt() == Expiry.getFixedTime(expected);
        if (!isExpected) {
            throw new AssertionError("the write " + operations + " has left " + transition + " at " + position
                    + "; expected the expiry " + expected);
        }
    }

    private void applyChangeSet(Arc arc, ChangeSet changeSet) {
        List<Mutation> expiries = new ArrayList<>();
        for (Change change : changeSet.changes()) {
            if (!(change instanceof Change.DocumentChange document)) {
                continue;
            }
            Position position = document.position();
            long previousTime = currentTimes.getOrDefault(position, ExpiryTimes.NEVER);
            if (change instanceof Change.Delete delete && delete.isExpiry()) {
                checkExpiry(position, previousTime);
                expiries.add(Mutation.delete(PositionCodec.decodePath(position)));
            }
            currentTimes.subMap(position, document.getInterval().end()).keySet().removeIf(arc.extent()::contains);
            if (change instanceof Change.Put || change instanceof Change.Patch) {
                currentTimes.put(position, document.expiresAt());
                transitions.put(
                        new DocumentVersion(position, changeSet.version()),
                        new Transition(
                                previousTime,
                                document.expiresAt(),
                                TimeUnit.MICROSECONDS.toSeconds(changeSet.timeMicros())));
            }
        }
        if (!expiries.isEmpty()) {
            getCluster()
                    .getHistory()
                    .invokeWrite(HistoryRecorder.EXPIRY_CLIENT, expiries)
                    .recordApplied(changeSet.version());
        }
    }

    private void checkExpiry(Position position, long expiresAt) {
        long clockSecond = Objects.requireNonNull(evaluationSeconds.get(position));
        if (expiresAt == ExpiryTimes.NEVER || expiresAt > clockSecond) {
            throw new AssertionError("'" + PositionCodec.decodePath(position)
                    + "' has expired early: its expiry time is " + expiresAt + " at the second " + clockSecond);
        }
    }

    private SimulatedCluster getCluster() {
        return Objects.requireNonNull(cluster);
    }

    private static Position getPosition(Operation operation) {
        return PositionCodec.encode(Coordinate.parse(operation.coordinate()), RootDepths.DEFAULT);
    }

    private final class NodeListener implements ChangeSetListener {
        private final EventLoop loop;

        NodeListener(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void onEvaluated(
                Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
            if (change instanceof Change.Delete delete && delete.isExpiry()) {
                evaluationSeconds.merge(
                        change.position(), TimeUnit.MILLISECONDS.toSeconds(loop.getMaxWallClockMillis()), Math::max);
            }
        }

        @Override
        public void onApplied(Arc arc, ChangeSet changeSet) {
            if (appliedEntries.add(List.of(arc.id(), changeSet.timeMicros()))) {
                applyChangeSet(arc, changeSet);
            }
        }
    }
}
