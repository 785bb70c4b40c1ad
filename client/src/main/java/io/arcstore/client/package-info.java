/** The Java client: routing, hedging and retries. */
@NullMarked
package io.arcstore.client;

import org.jspecify.annotations.NullMarked;
