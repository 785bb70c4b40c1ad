package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenLimitTest {
    private static final List<Coordinate> LONG_PREFIXES = createPrefixes(32, 30);

    private Topology topology = new FakeCluster(3, 1).getTopology();

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void totalPrefixSizeIsBounded(int segmentBytes) {
        assertThatThrownBy(() -> createTokens(200, createPrefixes(32, segmentBytes)))
                .isInstanceOf(ArcstoreException.class)
                .hasMessageContaining("the limit is 2097152");
    }

    @Test
    void maxTokenCountWithShortPrefixesIsAccepted() {
        createTokens(1000, createPrefixes(2, 30));

        assertThat(topology.getCluster().tokens()).hasSize(1000);
    }

    @Test
    void setAboveTheLimitAcceptsTokensWithoutPrefixesAndShrinksWithRevocations() {
        List<AccessToken> tokens = IntStream.range(0, 100)
                .mapToObj(index -> createToken("old" + index, LONG_PREFIXES))
                .toList();
        applyEdit(draft -> draft.setTokens(tokens));

        applyEdit(draft -> TokenEdits.createToken(draft, createToken("unlimited", List.of())));
        tokens.forEach(token -> applyEdit(draft -> TokenEdits.revokeToken(draft, token.digest())));
        createTokens(60, LONG_PREFIXES);

        assertThat(topology.getCluster().tokens())
                .filteredOn(AccessToken::isRevoked)
                .hasSize(100)
                .allMatch(token -> token.prefixes().size() == 1);
    }

    private void createTokens(int tokenCount, List<Coordinate> prefixes) {
        for (int index = 0; index < tokenCount; index++) {
            AccessToken token = createToken("t" + index, prefixes);
            applyEdit(draft -> TokenEdits.createToken(draft, token));
        }
    }

    private void applyEdit(Consumer<TopologyDraft> edit) {
        TopologyDraft draft = new TopologyDraft(topology);
        edit.accept(draft);
        topology = topology.apply(draft.toDelta());
    }

    private static AccessToken createToken(String name, List<Coordinate> prefixes) {
        return new AccessToken(name, TokenText.computeDigest(name), Role.READ, prefixes, false);
    }

    private static List<Coordinate> createPrefixes(int segmentCount, int segmentBytes) {
        return Collections.nCopies(16, new Coordinate(Collections.nCopies(segmentCount, "a".repeat(segmentBytes))));
    }
}
