package io.arcstore.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateMergerTest {
    private static final int STRIPE_COUNT = 3;

    @TempDir
    private Path directory;

    /** The smallest buffer spills every change, and so merges files of several levels. */
    @ParameterizedTest
    @ValueSource(longs = {1, 4000, 1 << 20})
    void shuffledChangesYieldTheStateOfTheirCommitOrder(long bufferBytes) throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            NavigableMap<Position, String> expected = new TreeMap<>();
            for (int count = 0; count < 40; count++) {
                expected.put(drawPosition(random), "\"base\"");
            }
            List<StoredDocument> actual = new ArrayList<>();
            try (StateMerger merger = new StateMerger(directory, bufferBytes)) {
                addStripedBase(merger, List.copyOf(expected.keySet()));
                List<ChangeRecord> changes = applyRandomRequests(expected, random);
                Collections.shuffle(changes, random);
                for (ChangeRecord change : changes) {
                    merger.addChange(change);
                }
                merger.mergeDocuments(actual::add);
            }

            assertThat(actual.stream()
                            .map(document -> Map.entry(document.position(), new String(document.json(), UTF_8))))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(expected.entrySet());
        }
        assertThat(directory).isEmptyDirectory();
    }

    private static void addStripedBase(StateMerger merger, List<Position> positions) {
        for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
            Iterator<Position> remaining = IntStream.iterate(
                            stripe, index -> index < positions.size(), index -> index + STRIPE_COUNT)
                    .mapToObj(positions::get)
                    .iterator();
            merger.addSortedRun(
                    positions.get(stripe),
                    () -> remaining.hasNext()
                            ? StateMerger.convertToPut(
                                    new StoredDocument(remaining.next(), 1, "\"base\"".getBytes(UTF_8)))
                            : null);
        }
    }

    /** A request can delete a subtree, and then changes one position. */
    private static List<ChangeRecord> applyRandomRequests(NavigableMap<Position, String> state, Random random) {
        List<ChangeRecord> changes = new ArrayList<>();
        for (int time = 1; time <= 300; time++) {
            Position position = drawPosition(random);
            if (random.nextInt(8) == 0) {
                Position subtree = PositionCodec.truncate(position, 2 + random.nextInt(4));
                state.subMap(subtree, subtree.getSubtreeEnd()).clear();
                changes.add(new ChangeRecord(ChangeRecord.Type.DELETE_SUBTREE, subtree, time, time, null, null, false));
            }
            ChangeRecord.Type type = List.of(ChangeRecord.Type.DELETE, ChangeRecord.Type.EXPIRE, ChangeRecord.Type.PUT)
                    .get(Math.min(2, random.nextInt(8)));
            String json = type == ChangeRecord.Type.PUT ? Integer.toString(time) : null;
            state.compute(position, (_, _) -> json);
            changes.add(new ChangeRecord(
                    type, position, time, time, json == null ? null : json.getBytes(UTF_8), null, false));
        }
        return changes;
    }

    private static Position drawPosition(Random random) {
        String path = "users"
                + IntStream.rangeClosed(0, random.nextInt(4))
                        .mapToObj(_ -> "/" + random.nextInt(4))
                        .collect(Collectors.joining());
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }
}
