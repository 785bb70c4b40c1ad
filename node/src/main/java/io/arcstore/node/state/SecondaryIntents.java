package io.arcstore.node.state;

import io.arcstore.node.change.TransactionRow;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.protocol.write.PreparedPart;
import io.arcstore.raft.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TransactionRows} of one arc that pages depend on: its secondary intents with changes, and the intents of other arcs that its
 * commit rows have made visible. Only the event loop uses it.
 */
public final class SecondaryIntents {
    /** Bounds the finished intents that a slow scan keeps on the heap. */
    private static final long MAX_CHAIN_BYTES = 4 << 20;

    private final Map<Long, TransactionRow.Intent> intentsById = new LinkedHashMap<>();
    private final Map<Long, Listing> listingsByIntentId = new LinkedHashMap<>();
    private @Nullable List<TransactionRow.Intent> cachedIntents;

    /** The empty end of the chain of added intents. Only {@link View}s refer to the earlier links. */
    private Link lastLink = new Link();

    private long chainBytes;

    private record Listing(long rootHash, VisibleIntent intent) {}

    private static final class Link {
        TransactionRow.@Nullable Intent intent;

        @Nullable
        Link next;
    }

    /** Follows a scan, which may see any state of the arc from the creation of this object until its end. */
    public static final class View {
        private final List<TransactionRow.Intent> initialIntents;
        private final Link firstLink;

        private View(List<TransactionRow.Intent> initialIntents, Link firstLink) {
            this.initialIntents = initialIntents;
            this.firstLink = firstLink;
        }

        /** Returns every intent that has existed since the creation, or null if there have been too many to keep. */
        public @Nullable List<TransactionRow.Intent> findIntents() {
            if (firstLink.intent == null) {
                return initialIntents;
            }
            List<TransactionRow.Intent> intents = new ArrayList<>(initialIntents);
            Link link = firstLink;
            for (; link != null && link.intent != null; link = link.next) {
                intents.add(link.intent);
            }
            return link == null ? null : intents;
        }
    }

    /** Returns an immutable list, which any thread may read. */
    public List<TransactionRow.Intent> listIntents() {
        if (cachedIntents == null) {
            cachedIntents = List.copyOf(intentsById.values());
        }
        return cachedIntents;
    }

    public boolean hasIntent(long intentId) {
        return intentsById.containsKey(intentId);
    }

    public TransactionRow.@Nullable Intent findIntent(long intentId) {
        return intentsById.get(intentId);
    }

    public int getVisibleIntentCount() {
        return listingsByIntentId.size();
    }

    public View openView() {
        return new View(listIntents(), lastLink);
    }

    /** {@code rootHash} may be {@link Entry#ALL_KEYS}. */
    public List<VisibleIntent> listVisibleIntents(long rootHash) {
        List<VisibleIntent> intents = new ArrayList<>(listingsByIntentId.size());
        for (Listing listing : listingsByIntentId.values()) {
            if (rootHash == Entry.ALL_KEYS || listing.rootHash() == rootHash) {
                intents.add(listing.intent());
            }
        }
        return intents;
    }

    void addRow(TransactionRow row) {
        if (row instanceof TransactionRow.Commit commit) {
            for (PreparedPart part : commit.listSecondaries()) {
                listingsByIntentId.put(
                        part.intentId(),
                        new Listing(
                                commit.owner().getRootHash(), new VisibleIntent(part.intentId(), commit.version())));
            }
        } else if (row instanceof TransactionRow.Intent intent && intent.isSecondaryWrite()) {
            intentsById.put(intent.id(), intent);
            cachedIntents = null;
            appendLink(intent);
        }
    }

    void removeRow(TransactionRow row) {
        if (row instanceof TransactionRow.Commit commit) {
            commit.listSecondaries().forEach(part -> listingsByIntentId.remove(part.intentId()));
        } else if (intentsById.remove(row.id()) != null) {
            cachedIntents = null;
        }
    }

    private void appendLink(TransactionRow.Intent intent) {
        Link next = new Link();
        lastLink.intent = intent;
        chainBytes += intent.countBytes();
        if (chainBytes <= MAX_CHAIN_BYTES) {
            lastLink.next = next;
        } else {
            chainBytes = 0;
        }
        lastLink = next;
    }
}
