package io.arcstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatVersionsTest {
    private static final int NEW_VERSION = Feature.CHANGE_SETS.getFormatVersion();
    private static final int OLD_VERSION = NEW_VERSION - 1;

    enum Kind {
        OLD,
        @Since(Feature.CHANGE_SETS)
        NEW
    }

    sealed interface Tree {}

    record Branch(List<Tree> children) implements Tree {}

    record Leaf(
            Kind kind,
            @OptionalField(1) @Since(Feature.CHANGE_SETS) long size,
            @OptionalField(2) String hint) implements Tree {}

    @Since(Feature.CHANGE_SETS)
    record NewLeaf() implements Tree {}

    @Test
    void valueThatUsesNothingNewIsUnchanged() {
        Tree tree = nestLeaf(new Leaf(Kind.OLD, 0, ""));

        assertThat(FormatVersions.downgradeValue(tree, OLD_VERSION)).isSameAs(tree);
    }

    @Test
    void newerFieldIsUnsupportedAndDowngradesToItsDefault() {
        Tree tree = nestLeaf(new Leaf(Kind.OLD, 1000, ""));

        assertThat(FormatVersions.isSupported(tree, NEW_VERSION)).isTrue();
        assertThat(FormatVersions.isSupported(tree, OLD_VERSION)).isFalse();
        assertThat(FormatVersions.downgradeValue(tree, OLD_VERSION)).isEqualTo(nestLeaf(new Leaf(Kind.OLD, 0, "")));
    }

    @Test
    void fieldThatAReceiverMayIgnoreIsSupportedByEveryVersion() {
        assertThat(FormatVersions.isSupported(new Leaf(Kind.OLD, 0, "hint"), OLD_VERSION))
                .isTrue();
    }

    @Test
    void newerVariantOrConstantHasNoDowngrade() {
        for (Tree tree : List.of(new NewLeaf(), nestLeaf(new NewLeaf()), nestLeaf(new Leaf(Kind.NEW, 0, "")))) {
            assertThat(FormatVersions.isSupported(tree, NEW_VERSION)).isTrue();
            assertThat(FormatVersions.downgradeValue(tree, OLD_VERSION)).isNull();
        }
    }

    private static Tree nestLeaf(Tree leaf) {
        return new Branch(List.of(new Branch(List.of()), new Branch(List.of(leaf))));
    }
}
