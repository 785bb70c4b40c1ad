/** The shared write-ahead log and the RocksDB document store. */
@NullMarked
package io.arcstore.storage;

import org.jspecify.annotations.NullMarked;
