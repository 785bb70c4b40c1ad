package io.arcstore.bench.checkout;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What each buyer orders. The items of a cart belong to different sellers, in ascending order. */
enum Cart {
    /** All buyers want one item. */
    ONE_ITEM(1, 1, 1),
    /** All buyers want the same two items. */
    TWO_ITEMS(2, 1, 2),
    /** One of 200 items from each of 20 among 500 sellers. */
    TWENTY_SELLERS(500, 200, 20);

    private final int sellerCount;
    private final int itemsPerSeller;
    private final int size;

    Cart(int sellerCount, int itemsPerSeller, int size) {
        this.sellerCount = sellerCount;
        this.itemsPerSeller = itemsPerSeller;
        this.size = size;
    }

    int getSellerCount() {
        return sellerCount;
    }

    List<Item> listItems(int sellerId) {
        return IntStream.range(0, itemsPerSeller)
                .mapToObj(itemId -> new Item(sellerId, itemId))
                .toList();
    }

    List<Item> drawItems(RandomGenerator random) {
        return random.ints(0, sellerCount)
                .distinct()
                .limit(size)
                .sorted()
                .mapToObj(sellerId -> new Item(sellerId, random.nextInt(itemsPerSeller)))
                .toList();
    }
}
