/**
 * Maintains the change rows of the arcs, and reads them in one order across arcs. It knows nothing of what consumes them.
 *
 * <p>The <em>resolved time</em> of an arc is the minimum of the time of its last entry and those of its write intents. Every change that
 * it applies later has a higher commit time, with any clocks and under any leader, because entry times rise and a commit time exceeds those of
 * its intents. A reader passes a second only once every arc of its range has resolved it. See journal/change-feed.md.
 */
@NullMarked
package io.arcstore.node.capture;

import org.jspecify.annotations.NullMarked;
