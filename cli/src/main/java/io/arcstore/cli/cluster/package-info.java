/** Runs nodes: one in the foreground, or a local cluster of processes. */
@NullMarked
package io.arcstore.cli.cluster;

import org.jspecify.annotations.NullMarked;
