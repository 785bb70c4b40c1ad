/** The write-ahead log that all replicas of a node share: its records and its checkpoints. */
@NullMarked
package io.arcstore.node.wal;

import org.jspecify.annotations.NullMarked;
