package io.arcstore.storage.documents;

/** The key prefix that the documents of one root share in one key prefix. */
record RootKey(int keyPrefix, long hash) {}
