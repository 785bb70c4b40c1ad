package io.arcstore.model.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowKeyTest {
    private static final long[] HASHES = {0, 1, 0xFF, (1L << 56) - 1, 1L << 56, Long.MIN_VALUE, -2, -1};
    private static final byte[] BYTES = {0, 1, (byte) 0xFE, (byte) 0xFF};

    private final Random random = new Random(1);

    @Test
    void encodingOfStoredKeysNeverChanges() {
        Position owner = new Position(HexFormat.of().parseHex("d682c4369a5f8b63206100"));
        byte[] qualifier = {7, 0};

        assertThat(RowKey.of(KeyFamily.IDEMPOTENCY_KEY, owner, qualifier).encode())
                .asHexString()
                .isEqualToIgnoringCase("03" + "d682c4369a5f8b63206100ff" + "0000" + "0700");
        assertThat(RowKey.of(KeyFamily.LOCAL_INDEX, owner, qualifier).encode())
                .asHexString()
                .isEqualToIgnoringCase("04" + "d682c4369a5f8b63" + "0700ff0000" + "206100");
        assertThat(new RowKey(KeyFamily.CHANGE, 258, owner, qualifier).encode())
                .asHexString()
                .isEqualToIgnoringCase("06d6" + "0000000000000102" + "d682c4369a5f8b63" + "0700ff0000" + "206100");
    }

    @Test
    void encodingRoundTripsAndSortsAsTheFamilyStates() {
        List<RowKey> keys = createKeys();

        assertThat(keys)
                .allSatisfy(key -> assertThat(RowKey.decode(key.encode())).isEqualTo(key));
        keys.sort(Comparator.comparing(RowKey::encode, Arrays::compareUnsigned));
        assertThat(keys).isSortedAccordingTo(RowKeyTest::compareParts);
    }

    @Test
    void rangesHoldEveryRowOfAnInterval() {
        List<RowKey> keys = createKeys();
        for (int round = 0; round < 200; round++) {
            Interval interval = new Interval(createPosition(), createPosition());
            if (interval.isEmpty()) {
                continue;
            }
            for (RowKey key : keys) {
                boolean isOwned = interval.contains(key.owner());
                boolean isInRange = RowRange.ofInterval(key.family(), interval).contains(key.encode());
                if (isOwned || key.family().getOrder() == KeyFamily.Order.OWNER_FIRST) {
                    assertThat(isInRange).as("%s in %s", key, interval).isEqualTo(isOwned);
                }
                if (isOwned && key.family() == KeyFamily.EXPIRY) {
                    assertThat(RowRange.listSecondRanges(key.family(), interval, 1, 2))
                            .filteredOn(range -> range.contains(key.encode()))
                            .hasSize(key.second() == 1 || key.second() == 2 ? 1 : 0);
                }
            }
        }
    }

    @Test
    void rangeOfAQualifierPrefixHoldsExactlyItsRows() {
        for (RowKey key : createKeys()) {
            byte[] prefix = createBytes();
            boolean isExpected = key.family() == KeyFamily.LOCAL_INDEX
                    && key.owner().getRootHash() == -1
                    && key.qualifier().length >= prefix.length
                    && Arrays.equals(Arrays.copyOf(key.qualifier(), prefix.length), prefix);

            assertThat(RowRange.ofQualifierPrefix(KeyFamily.LOCAL_INDEX, 0, -1, prefix)
                            .contains(key.encode()))
                    .isEqualTo(isExpected);
        }
    }

    @Test
    void ownersOfAnyRangeIncludeThoseOfItsKeys() {
        List<RowKey> keys = createKeys();
        for (int round = 0; round < 300; round++) {
            RowRange range = new RowRange(createBound(keys), createBound(keys));
            IntervalSet owners = range.findOwners();

            assertThat(keys)
                    .filteredOn(
                            key -> range.contains(key.encode()) && key.owner().isBefore(Position.MAX))
                    .allMatch(key -> owners.findContaining(key.owner()) != null);
        }
        Interval root = Interval.ofRootHash(Position.fromHash(7));
        assertThat(RowRange.ofInterval(KeyFamily.IDEMPOTENCY_KEY, Interval.ofSubtree(root.start()))
                        .findOwners()
                        .toList())
                .containsExactly(root);
    }

    @Test
    void secondIsRefusedInAFamilyThatDoesNotStoreIt() {
        assertThatThrownBy(() -> new RowKey(KeyFamily.IDEMPOTENCY_KEY, 5, Position.MIN, new byte[0]))
                .hasMessage("second 5 is invalid in the key family IDEMPOTENCY_KEY");
    }

    private static int compareParts(RowKey first, RowKey second) {
        Comparator<RowKey> byQualifier = Comparator.comparing(RowKey::qualifier, Arrays::compareUnsigned);
        Comparator<RowKey> byRoot = Comparator.<RowKey, Long>comparing(
                        key -> key.owner().getRootHash(), Long::compareUnsigned)
                .thenComparing(byQualifier)
                .thenComparing(RowKey::owner);
        Comparator<RowKey> inFamily = switch (first.family().getOrder()) {
            case OWNER_FIRST -> Comparator.comparing(RowKey::owner).thenComparing(byQualifier);
            case ROOT_FIRST -> byRoot;
            case SECOND_FIRST ->
                Comparator.<RowKey>comparingLong(key -> key.owner().getRootHash() >>> 56)
                        .thenComparingLong(RowKey::second)
                        .thenComparing(byRoot);
        };
        return Comparator.comparing(RowKey::family).thenComparing(inFamily).compare(first, second);
    }

    private List<RowKey> createKeys() {
        List<RowKey> keys = new ArrayList<>();
        for (KeyFamily family : KeyFamily.values()) {
            for (int index = 0; index < 500; index++) {
                long second = family.getOrder() == KeyFamily.Order.SECOND_FIRST ? random.nextInt(4) : 0;
                keys.add(new RowKey(family, second, createPosition(), createBytes()));
            }
        }
        return keys;
    }

    private byte[] createBound(List<RowKey> keys) {
        byte[] key = keys.get(random.nextInt(keys.size())).encode();
        byte[] bound = Arrays.copyOf(key, 2 + random.nextInt(key.length));
        bound[bound.length - 1] = BYTES[random.nextInt(BYTES.length)];
        return bound;
    }

    private Position createPosition() {
        byte[] segments = createBytes();
        return new Position(ByteBuffer.allocate(Position.HASH_BYTES + segments.length)
                .putLong(HASHES[random.nextInt(HASHES.length)])
                .put(segments)
                .array());
    }

    private byte[] createBytes() {
        byte[] bytes = new byte[random.nextInt(4)];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = BYTES[random.nextInt(BYTES.length)];
        }
        return bytes;
    }
}
