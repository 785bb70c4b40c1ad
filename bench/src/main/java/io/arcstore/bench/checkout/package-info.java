/** Measures checkouts: transactions over the stock of items, the orders of their sellers, and the order of a shopper. */
@NullMarked
package io.arcstore.bench.checkout;

import org.jspecify.annotations.NullMarked;
