/** Supplies the documents and the changes of an archive. The host of the node writes them, with the module {@code archive}. */
@NullMarked
package io.arcstore.node.archive;

import org.jspecify.annotations.NullMarked;
