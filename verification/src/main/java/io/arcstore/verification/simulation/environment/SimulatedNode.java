package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Interval;
import io.arcstore.node.Node;
import io.arcstore.node.port.NodePorts;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A host with one data directory, on which at most one {@link NodeProcess} runs. */
public final class SimulatedNode {
    private final String id;
    private final Network network;
    private final RandomSource random;
    private final Function<NodePorts, Node> endpointFactory;
    private final SimulatedSavedFiles savedFiles = new SimulatedSavedFiles();
    private DiskImage image = DiskImage.EMPTY;
    private SimulatedRestartMemory restartMemory = new SimulatedRestartMemory();
    private @Nullable NodeProcess process;
    private int diskNumber;
    private boolean isPoweredOn = true;
    private boolean isDiskFull;
    private Consumer<NodeProcess> startListener = _ -> {};

    public SimulatedNode(String id, Network network, Function<NodePorts, Node> endpointFactory) {
        this.id = id;
        this.network = network;
        this.random = network.environment.random().fork();
        this.endpointFactory = endpointFactory;
        network.addNode(this);
    }

    public String getId() {
        return id;
    }

    public void setStartListener(Consumer<NodeProcess> listener) {
        startListener = listener;
    }

    public SimulatedSavedFiles getSavedFiles() {
        return savedFiles;
    }

    public boolean isRunning() {
        return process != null;
    }

    public @Nullable NodeProcess findProcess() {
        return process;
    }

    public NodeProcess getProcess() {
        return Objects.requireNonNull(process, () -> id + " is not running");
    }

    /** Starts a process on the data directory, unless one is running. */
    public void start() {
        if (process == null) {
            recordEvent("start");
            isPoweredOn = true;
            process = new NodeProcess(id, image, restartMemory, savedFiles, network, random, endpointFactory);
            process.getDisk().setFull(isDiskFull);
            network.environment.coverage().add("starts_on_full_disks", isDiskFull ? 1 : 0);
            process.getLoop().execute(process::startEndpoint);
            startListener.accept(process);
        }
    }

    /** Ends the process, if one is running. Unsynced writes may be lost, and the host resets its connections. */
    public void kill() {
        NodeProcess killed = process;
        if (killed != null) {
            stopProcess(killed, "kill");
            killed.resetConnections();
        }
    }

    /** Like {@link #kill}, but the host is silent until the next start. */
    public void cutPower() {
        isPoweredOn = false;
        restartMemory = new SimulatedRestartMemory();
        if (process != null) {
            stopProcess(process, "power loss");
        }
    }

    public void setPaused(boolean isPaused) {
        recordEvent(isPaused ? "pause" : "unpause");
        getProcess().getLoop().setPaused(isPaused);
    }

    /** Applies to the running process and to later ones. */
    public void setDiskFull(boolean isFull) {
        isDiskFull = isFull;
        if (process != null) {
            process.getDisk().setFull(isFull);
        }
    }

    /** Returns a crash-consistent copy of the data directory. */
    public DiskImage copyDisk() {
        recordEvent("copy disk");
        return process == null ? image : process.getDisk().drawCrashImage();
    }

    /** Kills the process, if one is running, and replaces the data directory. */
    public void restoreDisk(DiskImage newImage) {
        kill();
        recordEvent("replace disk, log records: " + newImage.logRecords.size());
        image = newImage;
        diskNumber++;
    }

    /** Deletes the files of the imports of a stopped node, as a start of release 0.3.1 does. */
    public void removeImportFiles() {
        image = image.withoutImportFiles();
    }

    /** Kills the process, and returns an action that puts both the disk and the restart memory back, as a snapshot of the machine does. */
    public Runnable killAndSnapshotMachine() {
        kill();
        DiskImage savedImage = image;
        SimulatedRestartMemory savedMemory = restartMemory.copy();
        return () -> {
            restoreDisk(savedImage);
            restartMemory = savedMemory.copy();
        };
    }

    /** Returns how often the data directory was replaced. */
    public int getDiskNumber() {
        return diskNumber;
    }

    /** Returns whether the data directory has latent or marked damage in {@code interval}, or would have after a crash. */
    public boolean isDamaged(int keyPrefix, Interval interval) {
        return process == null
                ? image.storeContent.isDamaged(keyPrefix, interval)
                : process.getDisk().getStore().mayBeDamaged(keyPrefix, interval);
    }

    boolean isPoweredOn() {
        return isPoweredOn;
    }

    private void stopProcess(NodeProcess stopped, String cause) {
        recordEvent(cause);
        stopped.getStatus()
                .counters()
                .forEach(counter -> network.environment.coverage().add("node_" + counter.name(), counter.value()));
        stopped.getLoop().stop();
        image = stopped.getDisk().drawCrashImage();
        process = null;
    }

    private void recordEvent(String description) {
        network.environment.trace().recordEvent("FAULT", id + " " + description);
    }
}
