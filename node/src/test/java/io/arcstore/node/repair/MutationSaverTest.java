package io.arcstore.node.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.SavedFile;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Mutation.Kind;
import io.arcstore.storage.api.SavedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MutationSaverTest {
    private static final List<Kind> KINDS = List.of(Kind.PUT, Kind.PATCH, Kind.DELETE, Kind.DELETE_SUBTREE);
    private static final List<Position> POSITIONS = Stream.of("cart", "cart/1", "cart/1/note", "cart/2", "profile")
            .map(path -> PositionCodec.encode(Coordinate.parse("users/1/" + path), RootDepths.DEFAULT))
            .toList();

    @Test
    void deletesThenPutsThenPatchesHaveTheEffectOfTheLog() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            List<Mutation> log = IntStream.range(0, 8)
                    .mapToObj(index -> new Mutation(
                            KINDS.get(random.nextInt(KINDS.size())),
                            POSITIONS.get(random.nextInt(POSITIONS.size())),
                            Integer.toString(index).getBytes(UTF_8),
                            Mutation.ANY_VERSION))
                    .toList();
            RecordedFiles files = new RecordedFiles();

            new MutationSaver(files, 1, 1, MutationSaver.Source.OWN_LOG, List.of(new Extent(Interval.ALL, null)), false)
                    .saveEarlierMutations(log.stream()
                            .map(mutation -> new LoggedMutation(mutation, SavedFiles.Origin.ofEntry(1, 1, 1, 0)))
                            .toList());

            List<Mutation> replay = new ArrayList<>(files.listMutations("edits", "delete"));
            replay.addAll(files.listMutations("writes", "document"));
            replay.addAll(files.listMutations("edits", "patch").reversed());
            assertThat(applyMutations(replay)).as("round %d", round).isEqualTo(applyMutations(log));
        }
    }

    /** Every position starts with a document. A patch appends its text, so the order of patches matters. */
    private static Map<Position, String> applyMutations(List<Mutation> mutations) {
        Map<Position, String> documents = new HashMap<>();
        POSITIONS.forEach(position -> documents.put(position, "old"));
        for (Mutation mutation : mutations) {
            String text = new String(mutation.json(), UTF_8);
            switch (mutation.kind()) {
                case PUT -> documents.put(mutation.position(), text);
                case PATCH -> documents.merge(mutation.position(), "+" + text, String::concat);
                default -> documents.keySet().removeIf(mutation.getInterval()::contains);
            }
        }
        return documents;
    }

    private static final class RecordedFiles implements SavedFiles {
        private final Map<String, List<Line>> linesByName = new HashMap<>();

        List<Mutation> listMutations(String fileKind, String field) {
            return linesByName.get(fileKind + "-arc1-1").stream()
                    .filter(line -> line.field().equals(field))
                    .map(line -> new Mutation(getKind(line), line.position(), line.json(), Mutation.ANY_VERSION))
                    .toList();
        }

        private static Kind getKind(Line line) {
            return switch (line.field()) {
                case "document" -> Kind.PUT;
                case "patch" -> Kind.PATCH;
                default -> new String(line.json(), UTF_8).equals("\"subtree\"") ? Kind.DELETE_SUBTREE : Kind.DELETE;
            };
        }

        @Override
        public void appendLines(String name, boolean isPending, List<Line> lines) {
            linesByName.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(lines);
        }

        @Override
        public void keepPendingFiles(UnaryOperator<String> renamer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteFiles(boolean isPending, Predicate<String> nameFilter) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<SavedFile> listFiles() {
            throw new UnsupportedOperationException();
        }
    }
}
