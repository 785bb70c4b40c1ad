/** Directories and S3 buckets as stores of immutable objects. */
@NullMarked
package io.arcstore.archive.store;

import org.jspecify.annotations.NullMarked;
