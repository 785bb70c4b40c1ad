package io.arcstore.verification;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.FileBuilder;
import io.arcstore.archive.format.FileIndex;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Documents;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.server.bulk.PartTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** An archive with one base of marketplace documents, which is written without a cluster. A smaller one has a subset of the roots of a larger one. */
record MarketplaceArchive(ArchiveLocation location, Dataset dataset, Documents documents, long jsonBytes) {
    static final int SELLER_ORDER_COUNT = 10_000;

    /** With the share of the sellers. */
    private static final int BYTES_PER_SHOPPER = 12_500;

    private static final int ROOTS_PER_FILE = 2500;

    private record PlacedRoot(Root root, Position position) {}

    static MarketplaceArchive writeArchive(Path directory, double gigabytes) throws IOException {
        Dataset dataset = new Dataset(1, (int) (gigabytes * 1e9 / BYTES_PER_SHOPPER), SELLER_ORDER_COUNT, false, false);
        List<List<PlacedRoot>> groups = dataset.streamRoots(Shard.ALL)
                .map(root -> new PlacedRoot(root, encodePath(root.toString())))
                .sorted(Comparator.comparing(PlacedRoot::position))
                .gather(Gatherers.windowFixed(ROOTS_PER_FILE))
                .toList();
        ArchiveLocation location =
                ArchiveLocation.parse(Files.createDirectories(directory).toUri().toString(), null, Map.of());
        Documents documents = new Documents(dataset);
        try (Archive archive = Archive.createOrOpenArchive(location, "benchmark")) {
            List<ArchiveFile> files = PartTasks.runAll(
                    groups.size(),
                    Runtime.getRuntime().availableProcessors(),
                    index -> writeFile(archive, dataset, documents, groups.get(index)));
            String indexName = ObjectNames.createBaseName(1);
            archive.createIndex(indexName, new FileIndex(files, List.of()));
            long jsonBytes = files.stream().mapToLong(ArchiveFile::jsonBytes).sum();
            Manifest.Base base = new Manifest.Base(
                    1,
                    indexName,
                    1,
                    2,
                    files.stream().mapToLong(ArchiveFile::recordCount).sum(),
                    jsonBytes);
            archive.createManifest(new Manifest(
                    1,
                    RootDepths.DEFAULT,
                    List.of(),
                    List.of(new Manifest.Span(1, 1, 3, List.of(base), List.of(), List.of())),
                    null));
            return new MarketplaceArchive(location, dataset, documents, jsonBytes);
        }
    }

    /** Returns the documents of {@code root} by position. */
    static List<StoredDocument> listDocuments(Dataset dataset, Documents documents, Root root) {
        return LongStream.concat(
                        LongStream.of(Keys.BILLING, Keys.PROFILE),
                        LongStream.rangeClosed(1, dataset.getPreloadedOrderCount(root)))
                .mapToObj(key -> new StoredDocument(
                        encodePath(root + "/" + Keys.toPath(key)),
                        1,
                        documents.createDocument(root, key, key > Keys.MAX_ORDER ? 0 : key)))
                .sorted(Comparator.comparing(StoredDocument::position))
                .toList();
    }

    private static ArchiveFile writeFile(Archive archive, Dataset dataset, Documents documents, List<PlacedRoot> roots)
            throws IOException {
        FileBuilder<StoredDocument> builder = archive.startBaseFile(1);
        for (PlacedRoot placed : roots) {
            for (StoredDocument document : listDocuments(dataset, documents, placed.root())) {
                builder.addRecord(document);
            }
        }
        return builder.storeFile(
                new Extent(
                        new Interval(
                                roots.getFirst().position(),
                                roots.getLast().position().getSubtreeEnd()),
                        null),
                1,
                2);
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }
}
