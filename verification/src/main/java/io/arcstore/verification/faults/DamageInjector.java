package io.arcstore.verification.faults;

import io.arcstore.verification.faults.StoreFiles.Location;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.limits.Padding;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Flips bits in the files of several owners of one new root, so that an intact copy of every document remains.
 *
 * <p>Damage at random offsets spares one owner, and takes the parity of each table too, so that its node needs that owner.
 * Damage to all owners hits a different document on each. Those documents hold random text, which compression leaves as it is, so a search finds them without knowledge of the file formats.
 */
final class DamageInjector {
    private static final int LOG_TEXT_LENGTH = 32 << 10;

    /** More than a block, so that no block holds two of the documents, and too long for a dictionary, which would hide the text. */
    private static final int TABLE_TEXT_LENGTH = 256 << 10;

    private static final int MAX_DAMAGED_TABLES = 3;

    private final ClusterProcesses processes;
    private final ClusterObserver observer;
    private final RecordingClient client;
    private final Findings findings;
    private final RandomGenerator random;
    private final RootHistory root;
    private final Set<Path> initialQuarantines;
    private int flipCount;

    private record Marker(String coordinate, String text) {}

    DamageInjector(
            ClusterProcesses processes,
            ClusterObserver observer,
            Workload workload,
            RandomGenerator random,
            Findings findings) {
        this.processes = processes;
        this.observer = observer;
        this.client = workload.getClient();
        this.findings = findings;
        this.random = new SplittableRandom(random.nextLong());
        this.root = workload.createAuditedRoot("damaged");
        this.initialQuarantines = listQuarantines();
    }

    /** Injects {@code fault}, and leaves the nodes that it stopped for the caller to start. */
    void injectDamage(Fault fault) {
        List<String> ownerIds = new ArrayList<>(listOwnerIds(root.getCoordinate()));
        Collections.shuffle(ownerIds, random);
        switch (fault) {
            case DAMAGE_RUNNING_NODES, DAMAGE_STOPPED_NODES ->
                damageRandomOffsets(fault, ownerIds.subList(1, ownerIds.size()));
            case DAMAGE_ALL_TABLES -> damageAllTables(ownerIds);
            case DAMAGE_ALL_LOGS -> damageAllLogs(ownerIds);
            default -> throw new IllegalArgumentException("fault " + fault + " has category " + fault.getCategory());
        }
        if (flipCount == 0) {
            throw new NoProgressException(fault + " found no file with " + root.getCoordinate() + " on " + ownerIds);
        }
    }

    /** Reads the damaged root, and scrubs, so that no latent damage coincides with a later fault. */
    void checkRepair() {
        client.readAllDocuments(root);
        processes.checkScrub();
        for (Path quarantine : listQuarantines()) {
            if (!initialQuarantines.contains(quarantine)) {
                findings.addViolation(Promise.REPAIR, "bit flips made a node abandon all of its stores: " + quarantine);
            }
        }
    }

    private Set<Path> listQuarantines() {
        return observer.getMemberIds().stream()
                .map(nodeId -> processes.getDataDirectory(nodeId).toFile())
                .flatMap(directory -> Stream.of(directory.listFiles((_, name) -> name.startsWith("quarantine-"))))
                .map(File::toPath)
                .collect(Collectors.toSet());
    }

    private void damageRandomOffsets(Fault fault, List<String> nodeIds) {
        flushTables(nodeIds, List.of(storeMarker("flushed", TABLE_TEXT_LENGTH)));
        Marker marker = storeMarker("logged", LOG_TEXT_LENGTH);
        findings.recordFault(fault, nodeIds);
        if (fault == Fault.DAMAGE_STOPPED_NODES) {
            processes.killNodes(nodeIds);
        }
        for (String nodeId : nodeIds) {
            Path dataDirectory = processes.getDataDirectory(nodeId);
            List<Path> tables = new ArrayList<>(StoreFiles.TABLES.listFiles(dataDirectory));
            Collections.shuffle(tables, random);
            for (Path table : tables.stream().limit(MAX_DAMAGED_TABLES).toList()) {
                Location end = new Location(table, table.toFile().length());
                end.emptySidecar();
                flipBitBefore(StoreFiles.TABLES, end);
            }
            // Segments are preallocated and reused, so only the bytes before a recent write are known to be in use.
            StoreFiles.LOG_SEGMENTS
                    .findText(dataDirectory, marker.text())
                    .forEach(end -> flipBitBefore(StoreFiles.LOG_SEGMENTS, end));
        }
    }

    private void damageAllTables(List<String> ownerIds) {
        List<Marker> markers = ownerIds.stream()
                .map(ownerId -> storeMarker(ownerId, TABLE_TEXT_LENGTH))
                .toList();
        flushTables(ownerIds, markers);
        for (Marker marker : markers) {
            if (listHolderIds(StoreFiles.TABLES, marker).isEmpty()) {
                flushTables(listOwnerIds(marker.coordinate()), List.of(marker));
            }
        }
        Map<Marker, String> targetIds = chooseTargets(StoreFiles.TABLES, markers);
        List<String> nodeIds = targetIds.values().stream().distinct().toList();
        killSomeNodes(nodeIds);
        findings.recordFault(Fault.DAMAGE_ALL_TABLES, nodeIds);
        damageMarkers(StoreFiles.TABLES, targetIds);
    }

    /** Every owner is killed, before or after its damage, so that each must replay its damaged log. */
    private void damageAllLogs(List<String> ownerIds) {
        List<Marker> markers = ownerIds.stream()
                .map(ownerId -> storeMarker(ownerId, LOG_TEXT_LENGTH))
                .toList();
        Map<Marker, String> targetIds = chooseTargets(StoreFiles.LOG_SEGMENTS, markers);
        List<String> nodeIds = Stream.concat(ownerIds.stream(), targetIds.values().stream())
                .distinct()
                .toList();
        killSomeNodes(nodeIds);
        findings.recordFault(Fault.DAMAGE_ALL_LOGS, nodeIds);
        damageMarkers(StoreFiles.LOG_SEGMENTS, targetIds);
        processes.killNodes(nodeIds);
    }

    /** Chooses an owner of each marker that has it in {@code files}, if possible a different one. A split can have changed the owners. */
    private Map<Marker, String> chooseTargets(StoreFiles files, List<Marker> markers) {
        Map<Marker, String> targetIds = new LinkedHashMap<>();
        for (Marker marker : markers) {
            listHolderIds(files, marker).stream()
                    .min(Comparator.comparing(targetIds::containsValue))
                    .ifPresent(nodeId -> targetIds.put(marker, nodeId));
        }
        return targetIds;
    }

    private List<String> listHolderIds(StoreFiles files, Marker marker) {
        List<String> ownerIds = new ArrayList<>(listOwnerIds(marker.coordinate()));
        Collections.shuffle(ownerIds, random);
        ownerIds.removeIf(nodeId -> files.findText(processes.getDataDirectory(nodeId), marker.text())
                .isEmpty());
        return ownerIds;
    }

    /** Restarts the nodes, which makes them take a checkpoint, and waits until their tables hold those {@code markers} that they own. */
    private void flushTables(List<String> nodeIds, List<Marker> markers) {
        processes.killNodes(nodeIds);
        processes.startNodes(nodeIds);
        observer.waitUntilRecovered();
        // The markers can exceed the size of an arc, so the root may have been split, and each may have other owners.
        for (Marker marker : markers) {
            Waits.waitUntilEmpty(
                    "a table with " + marker.coordinate(),
                    () -> listOwnerIds(marker.coordinate()).stream()
                            .filter(nodeIds::contains)
                            .filter(nodeId -> StoreFiles.TABLES
                                    .findText(processes.getDataDirectory(nodeId), marker.text())
                                    .isEmpty())
                            .toList());
        }
    }

    private void killSomeNodes(List<String> nodeIds) {
        processes.killNodes(nodeIds.subList(0, random.nextInt(nodeIds.size() + 1)));
    }

    private List<String> listOwnerIds(String coordinate) {
        return DirectCaller.findArc(observer.confirmTopology(), coordinate).owners();
    }

    /** Stores random text in the child {@code segment} of the root. */
    private Marker storeMarker(String segment, int textLength) {
        String text = Padding.drawText(random, textLength);
        String coordinate = root.getCoordinate() + "/" + segment;
        client.writeUntilApplied(root, () -> List.of(Mutation.put(coordinate, "\"" + text + "\"")));
        return new Marker(coordinate, text);
    }

    private void damageMarkers(StoreFiles files, Map<Marker, String> targetIds) {
        findings.logEvent("running during the damage: "
                + targetIds.values().stream().filter(processes::isNodeRunning).toList());
        targetIds.forEach((marker, nodeId) -> files.findText(processes.getDataDirectory(nodeId), marker.text())
                .forEach(location -> flipBit(files, location)));
    }

    private void flipBitBefore(StoreFiles files, Location end) {
        if (end.offset() > 0) {
            flipBit(files, new Location(end.file(), random.nextLong(end.offset())));
        }
    }

    private void flipBit(StoreFiles files, Location location) {
        if (location.flipBit(random.nextInt(Byte.SIZE))) {
            flipCount++;
            findings.incrementCount("bits flipped in " + files);
            findings.logEvent("flipped a bit in " + location.file() + " at offset " + location.offset());
        }
    }
}
