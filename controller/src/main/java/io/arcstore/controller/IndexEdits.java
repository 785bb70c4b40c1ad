package io.arcstore.controller;

import io.arcstore.model.Feature;
import io.arcstore.model.Index;
import io.arcstore.model.IndexCatalog;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.index.CompiledIndex;
import java.util.List;
import java.util.stream.Stream;

/** Creates and deletes indexes. Each edit is idempotent. */
final class IndexEdits {
    private IndexEdits() {}

    static void createIndex(TopologyDraft draft, IndexDefinition definition, long indexId) {
        CompiledIndex.checkDefinition(definition);
        if (definition.scope() == IndexDefinition.Scope.GLOBAL
                && !draft.getBase().isEnabled(Feature.GLOBAL_INDEXES)) {
            throw AdminEdits.createRefusal("scope 'global' is not supported by this release; expected 'root'");
        }
        IndexCatalog catalog = draft.getBase().getCluster().getIndexCatalog();
        Index existing = catalog.findIndex(definition.name());
        if (existing != null) {
            if (!existing.definition().equals(definition)) {
                throw AdminEdits.createRefusal("an index named '" + definition.name()
                        + "' already exists with another definition; delete it first");
            }
            return;
        }
        if (catalog.indexes().stream().anyMatch(index -> index.id() == indexId)) {
            throw AdminEdits.createRefusal("another index has the id " + indexId);
        }
        if (catalog.indexes().size() >= Limits.MAX_INDEXES) {
            throw AdminEdits.createRefusal("the cluster has " + Limits.MAX_INDEXES + " indexes, which is the limit");
        }
        setIndexes(
                draft,
                draft.getEpoch(),
                Stream.concat(
                        catalog.indexes().stream(),
                        Stream.of(new Index(definition, indexId, draft.getEpoch(), 0, 0, null))));
    }

    static void deleteIndex(TopologyDraft draft, long indexId) {
        List<Index> indexes = draft.getBase().getCluster().getIndexCatalog().indexes();
        if (indexes.stream().anyMatch(index -> index.id() == indexId)) {
            setIndexes(draft, draft.getEpoch(), indexes.stream().filter(index -> index.id() != indexId));
        }
    }

    static void completeIndex(TopologyDraft draft, Index index) {
        long catalogEpoch = draft.getBase().getCluster().getIndexCatalog().epoch();
        replaceIndex(draft, catalogEpoch, index.withOutcome(draft.getEpoch(), null));
    }

    /** The arcs stop maintaining the index, and delete its entries. */
    static void failIndex(TopologyDraft draft, Index index, String failure) {
        replaceIndex(draft, draft.getEpoch(), index.withOutcome(0, failure));
    }

    /** The entries that exist stay, and keep their values unique meanwhile. */
    static void rebuildIndex(TopologyDraft draft, Index index, long lossDigest) {
        replaceIndex(
                draft,
                draft.getEpoch(),
                new Index(index.definition(), index.id(), draft.getEpoch(), lossDigest, 0, null));
    }

    private static void replaceIndex(TopologyDraft draft, long epoch, Index replacement) {
        List<Index> indexes = draft.getBase().getCluster().getIndexCatalog().indexes();
        setIndexes(draft, epoch, indexes.stream().map(index -> index.id() == replacement.id() ? replacement : index));
    }

    private static void setIndexes(TopologyDraft draft, long epoch, Stream<Index> indexes) {
        IndexCatalog catalog = new IndexCatalog(epoch, indexes.toList());
        draft.editCluster(cluster -> cluster.indexCatalog = catalog);
    }
}
