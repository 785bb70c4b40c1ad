/** What a write asks for and what it returns. */
@NullMarked
package io.arcstore.protocol.write;

import org.jspecify.annotations.NullMarked;
