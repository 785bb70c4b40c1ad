/** The free space of the disk, and the ballast that reserves a part of it. */
@NullMarked
package io.arcstore.storage.space;

import org.jspecify.annotations.NullMarked;
