package io.arcstore.client;

/** The calls whose durations a client measures. */
enum CallKind {
    PAGE,
    WRITE,
    MULTI_GET,
    SCAN,
    QUERY
}
