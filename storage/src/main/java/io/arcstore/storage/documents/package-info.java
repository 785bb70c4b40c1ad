/** The document store on RocksDB: its reads, writes, usage, compactions and salvage. */
@NullMarked
package io.arcstore.storage.documents;

import org.jspecify.annotations.NullMarked;
