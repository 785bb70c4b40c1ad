package io.arcstore.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Derives each document from the seed, its root, its key and its revision, so that the checker stores no document.
 * Thread-safe.
 */
public final class Documents {
    /** The result of {@link #getVerifiedRevision} for a document that no run can have written at that key. */
    public static final long FOREIGN = -1;

    static final int MAX_ITEM_COUNT = 120;

    private static final String PREFIX = "{\"revision\":";
    private static final byte[] PREFIX_BYTES = PREFIX.getBytes(US_ASCII);
    private static final long FIRST_TIMESTAMP_SECONDS = 1_700_000_000;
    private static final int TIMESTAMP_RANGE_SECONDS = 100_000_000;
    private static final ThreadLocal<JsonBuffer> BUFFERS = ThreadLocal.withInitial(JsonBuffer::new);

    private final Dataset dataset;
    private final Fragments fragments;
    private final VerifiedDocuments verified;

    public Documents(Dataset dataset) {
        this.dataset = dataset;
        this.fragments = new Fragments(dataset.seed());
        this.verified = new VerifiedDocuments(dataset);
    }

    public byte[] createDocument(Root root, long key, long revision) {
        return renderDocument(root, key, revision).toByteArray();
    }

    /** Returns a JSON Merge Patch that turns any revision of the profile into {@code revision}. */
    public byte[] createProfilePatch(Root root, long revision) {
        return appendMutableProfileFields(startDocument(root, Keys.PROFILE, revision))
                .append("}")
                .toByteArray();
    }

    /**
     * Returns the revision of {@code json} if all its content is that revision's, and {@link #FOREIGN} otherwise.
     * Member order and whitespace are ignored, because a database may re-serialize a document.
     */
    public long getVerifiedRevision(Root root, long key, byte[] json) {
        long revision = parseLeadingRevision(json);
        long fingerprint = verified.computeFingerprint(root, key, json);
        if (verified.contains(root, fingerprint)) {
            return revision;
        }
        if (revision >= 0 && renderDocument(root, key, revision).contentEquals(json)) {
            verified.add(root, fingerprint);
            return revision;
        }
        try {
            JsonNode tree = JsonMapper.shared().readTree(json);
            revision = tree.path("revision").longValue(FOREIGN);
            return revision >= 0 && tree.equals(JsonMapper.shared().readTree(createDocument(root, key, revision)))
                    ? revision
                    : FOREIGN;
        } catch (JacksonException malformed) {
            return FOREIGN;
        }
    }

    private static long parseLeadingRevision(byte[] json) {
        int index = PREFIX_BYTES.length;
        if (json.length <= index || !Arrays.equals(json, 0, index, PREFIX_BYTES, 0, index)) {
            return FOREIGN;
        }
        long revision = 0;
        for (; index < json.length && json[index] >= '0' && json[index] <= '9'; index++) {
            revision = revision * 10 + json[index] - '0';
        }
        return revision;
    }

    private JsonBuffer startDocument(Root root, long key, long revision) {
        return BUFFERS.get()
                .clear()
                .setSeed(Dataset.mixBits(dataset.hash(root, key) + revision))
                .append(PREFIX)
                .append(revision);
    }

    private JsonBuffer renderDocument(Root root, long key, long revision) {
        JsonBuffer json = startDocument(root, key, revision);
        if (dataset.hasSmallDocuments()) {
            // These members make a profile patch valid for both sizes.
            appendMutableProfileFields(json);
        } else if (key == Keys.PROFILE) {
            appendMutableProfileFields(json);
            appendImmutableProfileFields(json.setSeed(dataset.hash(root, key)));
        } else if (key == Keys.BILLING) {
            appendBillingFields(json);
        } else if (key == Keys.CART) {
            appendTimestamp(json, ",\"updated_at\":");
            appendItems(json, 1 + json.nextInt(5));
        } else {
            appendOrderFields(json);
        }
        return json.append(",\"account\":").append(root.getId()).append("}");
    }

    private JsonBuffer appendMutableProfileFields(JsonBuffer json) {
        appendTimestamp(json, ",\"last_seen_at\":");
        json.append(",\"loyalty_points\":").appendRandomNumber(0, 50_000);
        return json.append(",\"device\":\"").appendRandomToken().append("\"");
    }

    private void appendImmutableProfileFields(JsonBuffer json) {
        appendTimestamp(json, ",\"created_at\":");
        json.append(",\"name\":\"").appendRandomElement(fragments.names);
        json.append("\",\"email\":\"").appendRandomToken();
        json.append("@example.com\",\"phone\":\"+").appendRandomNumber(10_000_000_000L, Integer.MAX_VALUE);
        json.append("\",\"referral_code\":\"").appendRandomToken();
        json.append("\",\"locale\":\"").appendRandomElement(fragments.locales);
        json.append("\",\"about\":\"");
        for (int sentenceCount = json.nextInt(5); sentenceCount > 0; sentenceCount--) {
            json.appendRandomElement(fragments.sentences);
        }
        json.append("\",\"preferences\":{\"newsletter\":").append(json.nextInt(3) == 0 ? "true" : "false");
        json.append(",\"currency\":\"").appendRandomElement(fragments.currencies);
        json.append("\"},\"addresses\":[").appendRandomElement(fragments.addresses);
        if (json.nextInt(2) == 0) {
            json.append(",").appendRandomElement(fragments.addresses);
        }
        json.append("]");
    }

    private void appendBillingFields(JsonBuffer json) {
        json.append(",\"holder\":\"").appendRandomElement(fragments.names);
        json.append("\",\"tax_id\":\"").appendRandomToken();
        json.append("\",\"currency\":\"").appendRandomElement(fragments.currencies);
        json.append("\",\"balance_cents\":").appendRandomNumber(0, 100_000);
        json.append(",\"address\":").appendRandomElement(fragments.addresses);
        json.append(",\"methods\":[");
        for (int methodCount = 1 + json.nextInt(3); methodCount > 0; methodCount--) {
            json.append("{\"type\":\"").appendRandomElement(fragments.paymentMethods);
            json.append("\",\"token\":\"").appendRandomToken();
            json.append("\",\"last_digits\":").appendRandomNumber(1000, 9000);
            json.append(",\"expiry_year\":").appendRandomNumber(2027, 8);
            json.append(methodCount > 1 ? "}," : "}]");
        }
    }

    private void appendOrderFields(JsonBuffer json) {
        appendTimestamp(json, ",\"placed_at\":");
        json.append(",\"status\":\"").appendRandomElement(fragments.statuses);
        json.append("\",\"currency\":\"").appendRandomElement(fragments.currencies);
        json.append("\",\"total_cents\":").appendRandomNumber(199, 60_000);
        json.append(",\"tax_cents\":").appendRandomNumber(0, 12_000);
        json.append(",\"shipping_cents\":").appendRandomNumber(0, 1500);
        json.append(",\"discount_cents\":").appendRandomNumber(0, 100);
        json.append(",\"payment\":{\"type\":\"").appendRandomElement(fragments.paymentMethods);
        json.append("\",\"reference\":\"").appendRandomToken().appendRandomToken();
        json.append("\"},\"shipping\":{\"recipient\":\"").appendRandomElement(fragments.names);
        json.append("\",\"tracking\":\"").appendRandomToken();
        json.append("\",\"address\":").appendRandomElement(fragments.addresses);
        json.append("}");
        if (json.nextInt(4) == 0) {
            json.append(",\"note\":\"").appendRandomElement(fragments.sentences).append("\"");
        }
        // 5% of orders draw their item count from a Pareto distribution with a minimum of 5.
        boolean isLarge = json.nextInt(20) == 0;
        int itemCount = isLarge ? (int) (5000 / Math.sqrt(1 + json.nextInt(1_000_000))) : 1 + json.nextInt(5);
        appendItems(json, Math.min(itemCount, MAX_ITEM_COUNT));
    }

    private void appendItems(JsonBuffer json, int itemCount) {
        json.append(",\"items\":[");
        for (int index = 1; index <= itemCount; index++) {
            json.appendRandomElement(fragments.products).appendRandomNumber(1, 3);
            json.append(index < itemCount ? "}," : "}]");
        }
    }

    private static void appendTimestamp(JsonBuffer json, String member) {
        json.append(member).appendRandomNumber(FIRST_TIMESTAMP_SECONDS, TIMESTAMP_RANGE_SECONDS);
    }
}
