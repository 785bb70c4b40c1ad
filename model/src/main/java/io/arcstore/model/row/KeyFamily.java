package io.arcstore.model.row;

import io.arcstore.model.format.Tag;

/** A kind of hidden row. The family decides how the parts of a {@link RowKey} sort. */
public enum KeyFamily {
    /**
     * The large value of a {@link #CHANGE} row. The qualifier is the second and the qualifier of that row. It has the lowest code, so that
     * a seek in another family never reads one of its blocks.
     */
    @Tag(2)
    CHANGE_VALUE(2, Order.OWNER_FIRST),
    /** The result of a request with an idempotency key. The qualifier is the hash of the key. */
    @Tag(3)
    IDEMPOTENCY_KEY(3, Order.OWNER_FIRST),
    /** An entry of an index. The qualifier is the id of the index, then the values. A global entry has the hash of both as its owner. */
    @Tag(4)
    LOCAL_INDEX(4, Order.ROOT_FIRST),
    /** The second in which a document expires. The qualifier is empty. */
    @Tag(5)
    EXPIRY(5, Order.SECOND_FIRST),
    /** A change of a document. The qualifier is the commit time, the id of the attempt and the kind of change. */
    @Tag(6)
    CHANGE(6, Order.SECOND_FIRST);

    /** The sort order of the rows of one family. */
    public enum Order {
        /** By owner, then qualifier. */
        OWNER_FIRST,
        /** By the root hash of the owner, then qualifier, then owner. */
        ROOT_FIRST,
        /**
         * By bucket, then second, then as {@link #ROOT_FIRST}. The bucket is the highest byte of the root hash. It keeps
         * the rows of an arc together, so that a snapshot or a deletion does not visit every second of the node.
         */
        SECOND_FIRST
    }

    private static final KeyFamily[] FAMILIES = values();

    private final byte code;
    private final Order order;

    KeyFamily(int code, Order order) {
        this.code = (byte) code;
        this.order = order;
    }

    public static KeyFamily fromCode(byte code) {
        for (KeyFamily family : FAMILIES) {
            if (family.code == code) {
                return family;
            }
        }
        throw new IllegalArgumentException("no key family has the code " + code);
    }

    /** Returns the first byte of the encoded keys. Codes ascend in the order of the constants. */
    public byte getCode() {
        return code;
    }

    public Order getOrder() {
        return order;
    }
}
