package io.arcstore.bench.checkout;

record Item(int sellerId, int itemId) {}
