package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The rows of the benchmark. They write only below {@code prefix}, and prepare and check through the Java client. */
record Scenarios(JavaApi java, CommandApi command, String prefix) {
    private static final int RECORD_BYTES = 300;
    private static final int RECORDS_PER_ROOT = 10;

    /** Returns a function that creates each scenario, by name. Sizes come in pairs with a factor of ten. */
    Map<String, Supplier<Scenario>> listScenarios() {
        Map<String, Supplier<Scenario>> scenarios = new LinkedHashMap<>();
        for (int kibibytes : List.of(1, 409, 4095)) {
            scenarios.put("put " + kibibytes + " KiB", () -> createPut(kibibytes << 10));
            scenarios.put("get " + kibibytes + " KiB", () -> createGet(kibibytes << 10));
            scenarios.put("patch " + kibibytes + " KiB", () -> createPatch(kibibytes << 10));
        }
        for (int documentBytes : List.of(160, 1600, 16_000)) {
            scenarios.put("batch 1000 x " + documentBytes + " B", () -> createBatch(documentBytes));
        }
        for (int count : List.of(10, 10_000, 100_000)) {
            scenarios.put("read " + count + " wide", () -> createRead("wide", count, ""));
            scenarios.put("read " + count + " deep", () -> createRead("deep", count, "/level".repeat(29)));
            scenarios.put("delete " + count, () -> createDelete(count));
        }
        for (int count : List.of(100_000, 1_000_000)) {
            scenarios.put("import " + count, () -> createTransfer(count, true));
            scenarios.put("export " + count, () -> createTransfer(count, false));
        }
        new ReadScenarios(java, command, prefix).addScenarios(scenarios);
        return scenarios;
    }

    private Scenario createPut(int byteCount) {
        String root = prefix + "/put";
        byte[] json = createDocument(byteCount);
        return new Scenario(
                false,
                _ -> java.deleteSubtree(root),
                api -> api.putDocument(root, json),
                _ -> requireDocument(java, root, json));
    }

    private Scenario createGet(int byteCount) {
        String root = prefix + "/get";
        byte[] json = createDocument(byteCount);
        java.putDocument(root, json);
        return new Scenario(false, Scenario.NO_STEP, api -> requireDocument(api, root, json), Scenario.NO_STEP);
    }

    private Scenario createPatch(int byteCount) {
        String root = prefix + "/patch";
        byte[] json = createDocument(byteCount);
        byte[] expected =
                new String(json, UTF_8).replace("\"open\"", "\"paid\"").getBytes(UTF_8);
        return new Scenario(
                false,
                _ -> {
                    java.putDocument(root, json);
                    requireDocument(java, root, json);
                },
                api -> api.patchDocument(root, "{\"state\":\"paid\"}".getBytes(UTF_8)),
                _ -> requireDocument(java, root, expected));
    }

    private Scenario createBatch(int documentBytes) {
        String root = prefix + "/batch";
        List<Operation> puts = createPuts(Limits.MAX_BATCH_OPERATIONS, documentBytes, index -> root + "/" + index);
        return new Scenario(
                false,
                _ -> java.deleteSubtree(root),
                api -> api.putBatch(puts),
                _ -> requireCount(java.readSubtree(root), puts.size()));
    }

    private Scenario createRead(String name, int count, String suffix) {
        String root = prefix + "/" + name + count;
        fillSubtree(root, count, suffix);
        return new Scenario(
                false, Scenario.NO_STEP, api -> requireCount(api.readSubtree(root), count), Scenario.NO_STEP);
    }

    private Scenario createDelete(int count) {
        String root = prefix + "/delete";
        return new Scenario(
                false,
                _ -> fillSubtree(root, count, ""),
                api -> api.deleteSubtree(root),
                _ -> requireCount(java.readSubtree(root), 0));
    }

    private Scenario createTransfer(int count, boolean isImport) {
        String collection = prefix + "-" + count;
        byte[] records = CommandApi.formatRecords(
                createPuts(count, RECORD_BYTES, index -> collection + "/" + index / RECORDS_PER_ROOT + "/" + index));
        Scenario.Step importStep = _ -> command.importRecords(records);
        Scenario.Step exportStep = _ -> requireCount(command.exportRecords(collection).length, records.length);
        if (isImport) {
            return new Scenario(true, Scenario.NO_STEP, importStep, exportStep);
        }
        return new Scenario(
                true,
                java.readSubtree(collection + "/0") == 0 ? importStep : Scenario.NO_STEP,
                exportStep,
                Scenario.NO_STEP);
    }

    private void fillSubtree(String root, int count, String suffix) {
        createPuts(count, RECORD_BYTES, index -> root + "/" + index + suffix).stream()
                .gather(Gatherers.windowFixed(Limits.MAX_BATCH_OPERATIONS))
                .forEach(java::putBatch);
    }

    private static List<Operation> createPuts(int count, int documentBytes, IntFunction<String> coordinateFactory) {
        byte[] json = createDocument(documentBytes);
        return IntStream.range(0, count)
                .mapToObj(index -> Operation.put(coordinateFactory.apply(index), json))
                .toList();
    }

    /** Returns an order with many small tokens, which is less than 50 bytes longer than {@code byteCount}. */
    private static byte[] createDocument(int byteCount) {
        Random random = new Random(byteCount);
        StringJoiner order = new StringJoiner(",", "{\"state\":\"open\",\"items\":[", "]}");
        while (order.length() < byteCount) {
            order.add("{\"sku\":\"" + Long.toHexString(random.nextLong()) + "\",\"price\":" + random.nextInt(1000)
                    + ".95}");
        }
        return order.toString().getBytes(UTF_8);
    }

    private static void requireDocument(Api api, String coordinate, byte[] expected) throws IOException {
        int offset = Arrays.mismatch(api.getDocument(coordinate), expected);
        if (offset >= 0) {
            throw new IOException("wrong answer: '" + coordinate + "' differs at byte offset " + offset);
        }
    }

    static void requireCount(long actual, long expected) throws IOException {
        if (actual != expected) {
            throw new IOException("wrong answer: the result has the size " + actual + "; expected " + expected);
        }
    }
}
