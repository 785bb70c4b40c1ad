/**
 * The objects of an archive; see docs/internals/formats.md. All are immutable, and a manifest names only objects that are already durable.
 *
 * <p>A <em>base</em> has every position as of some moment between its first and its end second, and those moments differ. A restore to a
 * later time replays the changes from the first second on. That is exact although the base already has some of them: a change holds a whole
 * document, so the last one of a position decides, and a position without one was constant while the base was read.
 */
@NullMarked
package io.arcstore.archive.format;

import org.jspecify.annotations.NullMarked;
