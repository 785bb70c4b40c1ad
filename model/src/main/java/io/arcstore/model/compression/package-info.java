/** Documents that stay compressed with a dictionary of their node, from its store to a client. */
@NullMarked
package io.arcstore.model.compression;

import org.jspecify.annotations.NullMarked;
