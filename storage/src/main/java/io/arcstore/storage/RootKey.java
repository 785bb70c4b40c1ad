package io.arcstore.storage;

/** The key prefix that the documents of one root share in one lane. */
record RootKey(int lane, long hash) {}
