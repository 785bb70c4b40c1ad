package io.arcstore.model.compression;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.StoredDocument;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decompressors of one node at one time, by dictionary id. It is immutable. */
public final class DictionarySet {
    public static final DictionarySet EMPTY = new DictionarySet();

    private final Decompressor[] decompressors;
    private final int[] sortedIds;

    /** Does not link {@link Decompressor}, because an application may have excluded Zstandard. */
    private DictionarySet() {
        decompressors = new Decompressor[0];
        sortedIds = new int[0];
    }

    public DictionarySet(List<Decompressor> unsorted) {
        decompressors = unsorted.stream()
                .sorted(Comparator.comparingInt(Decompressor::getId))
                .toArray(Decompressor[]::new);
        sortedIds = Arrays.stream(decompressors).mapToInt(Decompressor::getId).toArray();
    }

    public List<Long> listHashes() {
        return Arrays.stream(decompressors).map(Decompressor::getHash).toList();
    }

    public boolean isEmpty() {
        return sortedIds.length == 0;
    }

    public @Nullable Decompressor findDecompressor(int dictionaryId) {
        int index = Arrays.binarySearch(sortedIds, dictionaryId);
        return index < 0 ? null : decompressors[index];
    }

    /** Returns {@code document} with plain JSON. Throws {@link IllegalArgumentException} if its {@link CompressedJson} is invalid here. */
    public StoredDocument decompressDocument(StoredDocument document) {
        byte[] json = document.json();
        int dictionaryId = CompressedJson.getDictionaryId(json);
        if (dictionaryId == EncodedDocument.PLAIN) {
            return document;
        }
        return document.withJson(getDecompressor(dictionaryId)
                .decompressFrame(json, json.length - CompressedJson.TRAILER_BYTES, CompressedJson.getTextBytes(json)));
    }

    /** Applies {@link #decompressDocument} to each element. */
    public List<StoredDocument> decompressDocuments(List<StoredDocument> documents) {
        StoredDocument[] plainDocuments = new StoredDocument[documents.size()];
        for (int index = 0; index < plainDocuments.length; index++) {
            plainDocuments[index] = decompressDocument(documents.get(index));
        }
        return List.of(plainDocuments);
    }

    /** Throws {@link IllegalArgumentException} if there is none. */
    public Decompressor getDecompressor(int dictionaryId) {
        Decompressor decompressor = findDecompressor(dictionaryId);
        if (decompressor == null) {
            throw new IllegalArgumentException("there is no dictionary with the id " + dictionaryId);
        }
        return decompressor;
    }
}
