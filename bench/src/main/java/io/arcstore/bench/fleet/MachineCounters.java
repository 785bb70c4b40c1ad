package io.arcstore.bench.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the Linux counters of a machine and of the threads of some processes. Every time is in seconds. */
final class MachineCounters {
    private static final List<String> CPU_STATES =
            List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");
    private static final double TICKS_PER_SECOND = 100;
    private static final double SECTOR_BYTES = 512;
    private static final int NETWORK_HEADER_ROW_COUNT = 2;

    /** @param source the device or thread. Sources appear and disappear, so increases are computed for each. */
    private record Key(String name, String source) {}

    private final Path procDirectory;
    private final List<Long> processIds;
    private final String diskName;
    private Map<Key, Double> previousValues;

    MachineCounters(Path procDirectory, List<Long> processIds, String diskName) throws IOException {
        this.procDirectory = procDirectory;
        this.processIds = processIds;
        this.diskName = diskName;
        previousValues = readValues();
    }

    /** Returns the increase of each counter since the previous call. Threads whose names differ only in digits add up. */
    Map<String, Double> readIncreases() throws IOException {
        Map<Key, Double> values = readValues();
        Map<String, Double> increases = new TreeMap<>();
        values.forEach((key, value) ->
                increases.merge(key.name(), value - previousValues.getOrDefault(key, 0.0), Double::sum));
        previousValues = values;
        return increases;
    }

    private Map<Key, Double> readValues() throws IOException {
        Map<Key, Double> values = new HashMap<>();
        String[] cpuFields = readRows(procDirectory.resolve("stat")).getFirst();
        for (int index = 0; index < CPU_STATES.size(); index++) {
            values.put(
                    new Key("cpu." + CPU_STATES.get(index), ""),
                    Long.parseLong(cpuFields[index + 1]) / TICKS_PER_SECOND);
        }
        addDiskValues(values);
        addNetworkValues(values);
        for (long processId : processIds) {
            addThreadValues(processId, values);
        }
        return values;
    }

    private void addDiskValues(Map<Key, Double> values) throws IOException {
        String[] fields = readRows(procDirectory.resolve("diskstats")).stream()
                .filter(row -> row[2].equals(diskName))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/diskstats has no device " + diskName));
        Map.of(
                        "reads", Long.parseLong(fields[3]) * 1.0,
                        "read_bytes", Long.parseLong(fields[5]) * SECTOR_BYTES,
                        "read_wait", Long.parseLong(fields[6]) / 1e3,
                        "writes", Long.parseLong(fields[7]) * 1.0,
                        "written_bytes", Long.parseLong(fields[9]) * SECTOR_BYTES,
                        "write_wait", Long.parseLong(fields[10]) / 1e3,
                        "busy", Long.parseLong(fields[12]) / 1e3)
                .forEach((name, value) -> values.put(new Key("disk." + name, ""), value));
    }

    private void addNetworkValues(Map<Key, Double> values) throws IOException {
        List<String[]> rows = readRows(procDirectory.resolve("net/dev"));
        for (String[] fields : rows.subList(NETWORK_HEADER_ROW_COUNT, rows.size())) {
            Map.of("received_bytes", 1, "received_packets", 2, "sent_bytes", 9, "sent_packets", 10)
                    .forEach((name, index) -> values.put(
                            new Key("network." + fields[0] + "." + name, ""), Double.parseDouble(fields[index])));
        }
    }

    private void addThreadValues(long processId, Map<Key, Double> values) {
        try (Stream<Path> threads = Files.list(procDirectory.resolve(processId + "/task"))) {
            threads.forEach(thread -> addThreadValues(thread, values));
        } catch (IOException _) {
            // A fault scenario has ended the process.
        }
    }

    private static void addThreadValues(Path thread, Map<Key, Double> values) {
        try {
            String name = Files.readString(thread.resolve("comm")).strip().replaceAll("[-#: ]*[0-9]+", "");
            String[] nanos = readRows(thread.resolve("schedstat")).getFirst();
            values.put(new Key("running." + name, thread.toString()), Long.parseLong(nanos[0]) / 1e9);
            values.put(new Key("runnable." + name, thread.toString()), Long.parseLong(nanos[1]) / 1e9);
            values.put(new Key("wakeups." + name, thread.toString()), Double.parseDouble(nanos[2]));
        } catch (IOException _) {
            // The thread has ended since the directory was listed.
        }
    }

    private static List<String[]> readRows(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> line.strip().split("[: ]+"))
                .toList();
    }
}
