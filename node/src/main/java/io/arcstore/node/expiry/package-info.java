/**
 * Deletes documents at their expiry times. The leader of an arc finds them by its expiry rows, and evaluates each deletion like a write,
 * so that it obeys locks and fences, and reaches feeds and indexes. See journal/expiry.md.
 */
@NullMarked
package io.arcstore.node.expiry;

import org.jspecify.annotations.NullMarked;
