package io.arcstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Since;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatVersionsTest {
    enum Kind {
        OLD,
        @Since(3)
        NEW
    }

    sealed interface Tree {}

    record Branch(List<Tree> children) implements Tree {}

    record Leaf(
            Kind kind,
            @OptionalField(1) @Since(3) long size,
            @OptionalField(2) String hint) implements Tree {}

    @Since(3)
    record NewLeaf() implements Tree {}

    @Test
    void valueThatUsesNothingNewIsUnchanged() {
        Tree tree = nestLeaf(new Leaf(Kind.OLD, 0, ""));

        assertThat(FormatVersions.downgradeValue(tree, 2)).isSameAs(tree);
    }

    @Test
    void newerFieldIsUnsupportedAndDowngradesToItsDefault() {
        Tree tree = nestLeaf(new Leaf(Kind.OLD, 1000, ""));

        assertThat(FormatVersions.isSupported(tree, 3)).isTrue();
        assertThat(FormatVersions.isSupported(tree, 2)).isFalse();
        assertThat(FormatVersions.downgradeValue(tree, 2)).isEqualTo(nestLeaf(new Leaf(Kind.OLD, 0, "")));
    }

    @Test
    void fieldThatAReceiverMayIgnoreIsSupportedByEveryVersion() {
        assertThat(FormatVersions.isSupported(new Leaf(Kind.OLD, 0, "hint"), 2)).isTrue();
    }

    @Test
    void newerVariantOrConstantHasNoDowngrade() {
        for (Tree tree : List.of(new NewLeaf(), nestLeaf(new NewLeaf()), nestLeaf(new Leaf(Kind.NEW, 0, "")))) {
            assertThat(FormatVersions.isSupported(tree, 3)).isTrue();
            assertThat(FormatVersions.downgradeValue(tree, 2)).isNull();
        }
    }

    private static Tree nestLeaf(Tree leaf) {
        return new Branch(List.of(new Branch(List.of()), new Branch(List.of(leaf))));
    }
}
