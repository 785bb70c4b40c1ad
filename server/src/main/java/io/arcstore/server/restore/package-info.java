/** Turns the documents of a backup or an archive into writes, on a node or in the command. See journal/restore.md. */
@NullMarked
package io.arcstore.server.restore;

import org.jspecify.annotations.NullMarked;
