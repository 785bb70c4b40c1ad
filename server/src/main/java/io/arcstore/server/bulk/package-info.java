/** Parallelism, retries and throttling for jobs that copy many documents, on a node or in a command. */
@NullMarked
package io.arcstore.server.bulk;

import org.jspecify.annotations.NullMarked;
