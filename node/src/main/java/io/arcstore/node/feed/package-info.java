/** Serves feeds to clients: their start, their cursors and their long polls. Any node serves any shard, and holds only caches for it. */
@NullMarked
package io.arcstore.node.feed;

import org.jspecify.annotations.NullMarked;
