/** How commands find a cluster and its token. The option classes need picocli, an optional dependency. */
@NullMarked
package io.arcstore.client.options;

import org.jspecify.annotations.NullMarked;
