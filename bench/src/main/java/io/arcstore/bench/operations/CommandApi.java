package io.arcstore.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Operation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs one {@code arcstore} process per call, so each time includes the start of a JVM. */
record CommandApi(Path clusterDirectory) implements JsonApi {
    private static final byte[] NO_INPUT = {};

    @Override
    public void putDocument(String coordinate, byte[] json) throws IOException {
        runCommand(json, "put", coordinate);
    }

    @Override
    public void patchDocument(String coordinate, byte[] patch) throws IOException {
        runCommand(patch, "patch", coordinate);
    }

    @Override
    public byte[] getDocument(String coordinate) throws IOException {
        return runCommand(NO_INPUT, "get", coordinate);
    }

    @Override
    public void deleteSubtree(String coordinate) throws IOException {
        runCommand(NO_INPUT, "delete", "--recursive", coordinate);
    }

    @Override
    public void putBatch(List<Operation> puts) throws IOException {
        importRecords(formatRecords(puts));
    }

    @Override
    public long readSubtree(String coordinate) throws IOException {
        return JsonApi.summarizePages(runCommand(NO_INPUT, "read", "--json", "--all", coordinate))
                .documentCount();
    }

    @Override
    public long getDocuments(List<String> coordinates) throws IOException {
        String[] arguments =
                Stream.concat(Stream.of("get-many"), coordinates.stream()).toArray(String[]::new);
        return JsonApi.summarizePages(runCommand(NO_INPUT, arguments)).documentCount();
    }

    @Override
    public long countOpenOrders(String coordinate) throws IOException {
        return JsonApi.summarizePages(
                        runCommand(NO_INPUT, "read", "--json", "--count", "--where", ReadScenarios.IS_OPEN, coordinate))
                .documentCount();
    }

    @Override
    public long scanDocuments(String pattern) throws IOException {
        return JsonApi.summarizePages(runCommand(NO_INPUT, "scan", pattern)).documentCount();
    }

    void importRecords(byte[] records) throws IOException {
        runCommand(records, "import", "-");
    }

    byte[] exportRecords(String coordinate) throws IOException {
        return runCommand(NO_INPUT, "export", coordinate);
    }

    static byte[] formatRecords(List<Operation> puts) {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        puts.forEach(put -> records.writeBytes(("{" + JsonApi.formatFields(put) + "}\n").getBytes(UTF_8)));
        return records.toByteArray();
    }

    private byte[] runCommand(byte[] input, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(arguments);
        builder.command().addFirst(System.getProperty("arcstore.launcher"));
        builder.command().add("--directory=" + clusterDirectory);
        Process process = builder.start();
        try (OutputStream standardInput = process.getOutputStream()) {
            standardInput.write(input);
        }
        byte[] output = process.getInputStream().readAllBytes();
        String errorOutput = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("arcstore " + arguments[0] + " failed: " + errorOutput.strip());
        }
        return output;
    }
}
