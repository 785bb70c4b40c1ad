package io.arcstore.bench;

import io.arcstore.bench.workload.Request;
import io.arcstore.bench.workload.Root;

/** The units in which latency is reported. */
enum Operation {
    SHOPPER_PAGE,
    SELLER_PAGE,
    TOP_SELLER_PAGE,
    NEW_ORDER,
    TOP_SELLER_ORDER,
    CART_PUT,
    CART_DELETE,
    PROFILE_PATCH,
    CHECKOUT;

    /** A cart update counts as a put unless the cart's state makes it a removal when it is sent. */
    static Operation forRequest(Request request) {
        return switch (request.action()) {
            case READ_PAGE -> forPage(request.root());
            case PLACE_ORDER -> forOrder(request.root());
            case UPDATE_CART -> CART_PUT;
            case PATCH_PROFILE -> PROFILE_PATCH;
        };
    }

    static Operation forPage(Root root) {
        return root.equals(Root.TOP_SELLER) ? TOP_SELLER_PAGE : root.isSeller() ? SELLER_PAGE : SHOPPER_PAGE;
    }

    static Operation forOrder(Root root) {
        return root.equals(Root.TOP_SELLER) ? TOP_SELLER_ORDER : NEW_ORDER;
    }

    boolean isWrite() {
        return this != SHOPPER_PAGE && this != SELLER_PAGE && this != TOP_SELLER_PAGE;
    }
}
