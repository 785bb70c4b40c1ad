/** Connects the threads that write an archive to the event loop of their node. */
@NullMarked
package io.arcstore.server.archive;

import org.jspecify.annotations.NullMarked;
