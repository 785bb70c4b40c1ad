/** The binary encoding of messages and stored records, and the connection protocol. */
@NullMarked
package io.arcstore.protocol.wire;

import org.jspecify.annotations.NullMarked;
