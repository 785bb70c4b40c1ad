package io.arcstore.bench.check;

import io.arcstore.bench.driver.Document;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Documents;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.bench.workload.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Records the writes of one run and judges its reads: a read must show every write that was acknowledged before it
 * began, may show writes in flight or with an unknown outcome, and must show nothing else. Intact documents of earlier
 * runs are accepted until this run overwrites them.
 *
 * <p>It keeps 20 bytes per root and no document. Thread-safe: roots are spread over partitions with one lock each, and
 * documents are compared outside the locks. The {@code verify} methods throw {@link WrongAnswerException}.
 */
public final class Checker {
    /** A write to a profile or a cart. */
    public record RegisterWrite(int sequence, int floorIfAcknowledged) {}

    /**
     * What had been acknowledged when a page read began.
     *
     * @param orderIds the highest acknowledged order ids, descending
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and created for every page.
    public record PageExpectation(Root root, int profileFloor, long[] orderIds) {}

    private static final int PARTITION_COUNT = 1024;

    private record Partition(WriteLog orders, RegisterLog profiles, RegisterLog carts) {
        RegisterLog getRegister(long key) {
            return key == Keys.PROFILE ? profiles : carts;
        }
    }

    private final Dataset dataset;
    private final Documents documents;
    private final int shardCount;
    private final long firstRevision;
    private final boolean isLoadedByThisRun;
    private final Partition[] partitions = new Partition[PARTITION_COUNT];
    /** Maintained, because it cannot be derived cheaply from random ids or from a long series of refusals. */
    private volatile long[] topSellerOrderIds = {};

    public Checker(Dataset dataset, Documents documents, Shard shard, long runId, boolean isLoadedByThisRun) {
        this.dataset = dataset;
        this.documents = documents;
        this.shardCount = shard.count();
        this.firstRevision = runId * Dataset.REVISIONS_PER_RUN;
        this.isLoadedByThisRun = isLoadedByThisRun;
        int slotCount = getSlot(new Root(true, dataset.getSellerCount())) + 1;
        Arrays.setAll(
                partitions,
                _ -> new Partition(new WriteLog(slotCount), new RegisterLog(slotCount), new RegisterLog(slotCount)));
        for (int revision = dataset.topSellerOrderCount(); revision > 0; revision--) {
            addTopSellerOrder(revision);
        }
    }

    /** Returns the revision of this run's write {@code sequence}. The load writes sequence 0. */
    public long getRevision(int sequence) {
        return firstRevision + sequence;
    }

    /** Returns the new order's sequence. */
    public int beginOrder(Root root) {
        Partition partition = getPartition(root);
        synchronized (partition) {
            return partition.orders.beginWrite(getSlot(root));
        }
    }

    public void completeOrder(Root root, int sequence, Outcome outcome) {
        Partition partition = getPartition(root);
        synchronized (partition) {
            partition.orders.completeWrite(getSlot(root), sequence, outcome);
            if (outcome == Outcome.ACKNOWLEDGED && root.equals(Root.TOP_SELLER)) {
                addTopSellerOrder(getRevision(sequence));
            }
        }
    }

    /** {@code key} is {@link Keys#PROFILE} or {@link Keys#CART}. */
    public RegisterWrite beginRegisterWrite(Root root, long key) {
        Partition partition = getPartition(root);
        synchronized (partition) {
            return partition.getRegister(key).beginWrite(getSlot(root));
        }
    }

    public void completeRegisterWrite(Root root, long key, RegisterWrite write, Outcome outcome) {
        Partition partition = getPartition(root);
        synchronized (partition) {
            partition.getRegister(key).completeWrite(getSlot(root), write, outcome);
        }
    }

    public boolean isWritten(Root root) {
        Partition partition = getPartition(root);
        int slot = getSlot(root);
        synchronized (partition) {
            return partition.orders.getSentCount(slot) > 0
                    || partition.profiles.getSentCount(slot) > 0
                    || partition.carts.getSentCount(slot) > 0;
        }
    }

    /** Call before the read is sent. */
    public PageExpectation beginPageRead(Root root) {
        Partition partition = getPartition(root);
        int slot = getSlot(root);
        synchronized (partition) {
            int profileFloor = partition.profiles.getFloor(slot);
            if (root.equals(Root.TOP_SELLER)) {
                return new PageExpectation(root, profileFloor, topSellerOrderIds);
            }
            var ids = new long[Keys.PAGE_ORDER_COUNT];
            int idCount = 0;
            for (int sequence = partition.orders.getSentCount(slot); sequence > 0 && idCount < ids.length; sequence--) {
                if (partition.orders.getOutcome(slot, sequence) == Outcome.ACKNOWLEDGED) {
                    ids[idCount++] = getRevision(sequence);
                }
            }
            for (int id = dataset.getPreloadedOrderCount(root); id > 0 && idCount < ids.length; id--) {
                ids[idCount++] = id;
            }
            return new PageExpectation(root, profileFloor, Arrays.copyOf(ids, idCount));
        }
    }

    public void verifyPage(PageExpectation expected, List<Document> page) {
        Root root = expected.root;
        if (page.isEmpty() || page.getFirst().key() != Keys.PROFILE) {
            throw new WrongAnswerException(root, Keys.PROFILE, "is missing");
        }
        if (page.size() < 2 || page.get(1).key() != Keys.BILLING) {
            throw new WrongAnswerException(root, Keys.BILLING, "is missing");
        }
        verifyRegister(root, page.getFirst(), expected.profileFloor);
        if (getVerifiedRevision(root, page.get(1)) != 0) {
            throw new WrongAnswerException(root, Keys.BILLING, "has a revision that was never written");
        }
        verifyOrders(root, page.subList(2, page.size()), Keys.BILLING, Keys.PAGE_ORDER_COUNT, expected.orderIds);
    }

    /** Call before the read is sent; returns the argument for {@link #verifyCart}. */
    public int beginCartRead(Root root) {
        Partition partition = getPartition(root);
        synchronized (partition) {
            return partition.carts.getFloor(getSlot(root));
        }
    }

    public void verifyCart(Root root, int floor, List<Document> cart) {
        if (!cart.isEmpty()) {
            verifyRegister(root, cart.getFirst(), floor);
            return;
        }
        Partition partition = getPartition(root);
        int slot = getSlot(root);
        synchronized (partition) {
            boolean mayBeAbsent = (floor == 0 && !isLoadedByThisRun)
                    || IntStream.rangeClosed(0, partition.carts.getSentCount(slot))
                            .anyMatch(sequence -> dataset.isCartRemoval(root, sequence)
                                    && partition.carts.isReadable(slot, sequence, floor));
            if (!mayBeAbsent) {
                throw new WrongAnswerException(root, Keys.CART, "is missing");
            }
        }
    }

    /** Returns the ids of all preloaded and acknowledged orders, descending. */
    public long[] getAcknowledgedOrderIds(Root root) {
        Partition partition = getPartition(root);
        int slot = getSlot(root);
        int sentCount;
        synchronized (partition) {
            sentCount = partition.orders.getSentCount(slot);
        }
        // The lock is taken for each order, because traffic may be running while millions of them are listed.
        LongStream written = IntStream.rangeClosed(1, sentCount)
                .filter(sequence -> {
                    synchronized (partition) {
                        return partition.orders.getOutcome(slot, sequence) == Outcome.ACKNOWLEDGED;
                    }
                })
                .mapToLong(this::getRevision);
        return LongStream.concat(LongStream.rangeClosed(1, dataset.getPreloadedOrderCount(root)), written)
                .map(revision -> -dataset.getOrderId(root, revision))
                .sorted()
                .map(negatedId -> -negatedId)
                .toArray();
    }

    /**
     * Verifies the answer to a read of up to {@code limit} orders below {@code beforeId}.
     *
     * @param expectedIds the highest acknowledged ids below {@code beforeId}, descending; each must be returned
     *     unless {@code limit} higher ids are
     */
    public void verifyOrders(Root root, List<Document> orders, long beforeId, int limit, long[] expectedIds) {
        if (orders.size() > limit) {
            throw new WrongAnswerException(root, orders.getLast().key(), "exceeds the limit of " + limit + " orders");
        }
        int matchCount = 0;
        long previousId = beforeId;
        for (Document order : orders) {
            if (order.key() >= previousId) {
                throw new WrongAnswerException(root, order.key(), "is out of order or repeated");
            }
            previousId = order.key();
            boolean isExpected = matchCount < expectedIds.length && expectedIds[matchCount] == order.key();
            verifyOrder(root, order, isExpected);
            if (isExpected) {
                matchCount++;
            }
        }
        if (matchCount < expectedIds.length && (orders.size() < limit || expectedIds[matchCount] > previousId)) {
            throw new WrongAnswerException(root, expectedIds[matchCount], "is missing");
        }
    }

    /** {@code isExpected} means that an order with this id is known to be preloaded or acknowledged. */
    private void verifyOrder(Root root, Document order, boolean isExpected) {
        long revision = getVerifiedRevision(root, order);
        if (dataset.getOrderId(root, revision) != order.key() || !(isExpected || mayOrderExist(root, revision))) {
            throw new WrongAnswerException(root, order.key(), "was never sent, or was refused");
        }
    }

    private boolean mayOrderExist(Root root, long revision) {
        if (revision >= firstRevision) {
            Partition partition = getPartition(root);
            synchronized (partition) {
                return partition.orders.getOutcome(getSlot(root), revision - firstRevision) != Outcome.NOT_APPLIED;
            }
        }
        // An earlier run may have written orders, and may have preloaded more of the top seller's.
        return revision >= Dataset.REVISIONS_PER_RUN
                || root.equals(Root.TOP_SELLER)
                || revision <= dataset.getPreloadedOrderCount(root);
    }

    private void verifyRegister(Root root, Document document, int floor) {
        long key = document.key();
        long revision = getVerifiedRevision(root, document);
        boolean isOverwrittenByLoad = isLoadedByThisRun && (key == Keys.PROFILE || !dataset.isCartRemoval(root, 0));
        long sequence = isOverwrittenByLoad ? revision - firstRevision : Math.max(0, revision - firstRevision);
        Partition partition = getPartition(root);
        synchronized (partition) {
            if (!partition.getRegister(key).isReadable(getSlot(root), sequence, floor)) {
                throw new WrongAnswerException(
                        root,
                        key,
                        "has revision " + revision + ", which is stale, refused or unsent; expected at least "
                                + getRevision(floor));
            }
        }
    }

    private long getVerifiedRevision(Root root, Document document) {
        long revision = documents.getVerifiedRevision(root, document.key(), document.json());
        if (revision == Documents.FOREIGN) {
            throw new WrongAnswerException(root, document.key(), "has content that was never written to it");
        }
        return revision;
    }

    /** Replaces the array, because page expectations share it. */
    private void addTopSellerOrder(long revision) {
        long id = dataset.getOrderId(Root.TOP_SELLER, revision);
        long[] ids = topSellerOrderIds;
        int index = ids.length;
        while (index > 0 && ids[index - 1] < id) {
            index--;
        }
        if (index < Keys.PAGE_ORDER_COUNT) {
            long[] updated = Arrays.copyOf(ids, Math.min(ids.length + 1, Keys.PAGE_ORDER_COUNT));
            System.arraycopy(ids, index, updated, index + 1, updated.length - index - 1);
            updated[index] = id;
            topSellerOrderIds = updated;
        }
    }

    /** Numbers the shard's roots densely, shoppers first. */
    private int getOrdinal(Root root) {
        return root.index() / shardCount + (root.isSeller() ? dataset.shopperCount() / shardCount + 1 : 0);
    }

    private Partition getPartition(Root root) {
        return partitions[getOrdinal(root) % PARTITION_COUNT];
    }

    private int getSlot(Root root) {
        return getOrdinal(root) / PARTITION_COUNT;
    }
}
