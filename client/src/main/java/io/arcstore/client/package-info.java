/** The Java client. Start at {@link io.arcstore.client.ArcstoreClient}. */
@NullMarked
package io.arcstore.client;

import org.jspecify.annotations.NullMarked;
