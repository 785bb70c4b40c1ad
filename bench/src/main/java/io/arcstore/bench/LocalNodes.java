package io.arcstore.bench;

import io.arcstore.client.options.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The nodes of a local cluster. Each call reads its file again, because nodes may have been added or restarted. */
record LocalNodes(Path directory) {
    Stream<ProcessHandle> findProcesses() {
        return readNodes().flatMap(node -> ProcessHandle.of(node.pid()).stream());
    }

    /** Returns the size of the document stores. The logs, whose size is bounded, are not counted. */
    long measureDiskBytes() {
        return readNodes()
                .mapToLong(node -> measureSize(new File(node.dataDirectory(), "stores/documents")))
                .sum();
    }

    /** Unlike {@code Files.walk}, this tolerates files that a node deletes meanwhile. */
    private static long measureSize(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(LocalNodes::measureSize).sum();
    }

    private Stream<ClusterFile.Node> readNodes() {
        try {
            return ClusterFile.load(directory).nodes().stream();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
