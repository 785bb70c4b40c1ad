package io.arcstore.model.json;

import java.util.Arrays;

/**
 * Finds the members of a valid JSON object and of its nested objects by name. Arrays are opaque. Members are numbered in
 * text order, after {@link #ROOT}, which stands for the document.
 *
 * <p>It takes four integers per member, and a member has at least five bytes. Lookup is a binary search, so that no choice
 * of names can make it quadratic, as in a hash table.
 */
final class MemberIndex {
    static final int ROOT = 0;
    static final int NOT_FOUND = -1;

    /** An empty name, a colon, and either a digit and a comma or two braces. */
    private static final int MIN_MEMBER_BYTES = 5;

    /** The other 20 bits of a sort key hold the number of any member of the largest document. */
    private static final int HASH_BITS = 11;

    private final byte[] json;
    private final int[] starts;
    private final int[] subtreeEnds;

    /** The parent of each member and a hash of its name, which decide most comparisons. */
    private final int[] sortKeys;

    /** The members by sort key, then name, then number. */
    private final int[] sortedMembers;

    private int memberCount = 1;

    /** Indexes the object at the offset {@code objectStart}. */
    MemberIndex(byte[] json, int objectStart) {
        int capacity = 1 + Math.min(countColons(json), json.length / MIN_MEMBER_BYTES);
        this.json = json;
        this.starts = new int[capacity];
        this.sortKeys = new int[capacity];
        this.subtreeEnds = new int[capacity];
        sortKeys[ROOT] = Integer.MIN_VALUE;
        addMembers(ROOT, objectStart);
        subtreeEnds[ROOT] = memberCount;
        this.sortedMembers = new int[memberCount];
        Arrays.setAll(sortedMembers, member -> member);
        sortMembers(0, memberCount, new int[memberCount / 2]);
    }

    int getMemberCount() {
        return memberCount;
    }

    /** Returns the offset of {@code member} in the text. */
    int getStart(int member) {
        return starts[member];
    }

    /** Returns the number after {@code member} and its descendants. Its first child, if it has one, is the next number. */
    int getSubtreeEnd(int member) {
        return subtreeEnds[member];
    }

    /** Returns the last child of {@code parent} with the name of the member at {@code memberStart} of {@code text}. */
    int findLastChild(int parent, byte[] text, int memberStart) {
        int firstChild = parent + 1;
        if (firstChild == subtreeEnds[parent]) {
            return NOT_FOUND;
        }
        if (subtreeEnds[firstChild] == subtreeEnds[parent]) {
            return JsonText.compareNames(json, starts[firstChild], text, memberStart) == 0 ? firstChild : NOT_FOUND;
        }
        int sortKey = computeSortKey(parent, text, memberStart);
        int found = NOT_FOUND;
        int low = 1;
        int high = memberCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int comparison = compareMember(sortedMembers[middle], sortKey, text, memberStart);
            if (comparison > 0) {
                high = middle;
            } else {
                low = middle + 1;
                found = comparison == 0 ? sortedMembers[middle] : NOT_FOUND;
            }
        }
        return found;
    }

    private static int computeSortKey(int parent, byte[] text, int memberStart) {
        return (parent << HASH_BITS) | (JsonText.hashName(text, memberStart) & ((1 << HASH_BITS) - 1));
    }

    private static int countColons(byte[] json) {
        int colonCount = 0;
        for (byte character : json) {
            colonCount += character == ':' ? 1 : 0;
        }
        return colonCount;
    }

    /** Returns the offset after the object. */
    private int addMembers(int parent, int objectStart) {
        int offset = JsonText.findNextMember(json, objectStart + 1);
        while (json[offset] != '}') {
            int member = memberCount++;
            starts[member] = offset;
            sortKeys[member] = computeSortKey(parent, json, offset);
            int valueStart = JsonText.findValueStart(json, offset);
            int valueEnd =
                    json[valueStart] == '{' ? addMembers(member, valueStart) : JsonText.findValueEnd(json, valueStart);
            subtreeEnds[member] = memberCount;
            offset = JsonText.findNextMember(json, valueEnd);
        }
        return offset + 1;
    }

    /** A stable merge sort. The JDK sorts by a comparator only after boxing, which would double the memory. */
    private void sortMembers(int from, int to, int[] buffer) {
        int leftCount = (to - from) / 2;
        if (leftCount == 0) {
            return;
        }
        int right = from + leftCount;
        sortMembers(from, right, buffer);
        sortMembers(right, to, buffer);
        System.arraycopy(sortedMembers, from, buffer, 0, leftCount);
        for (int left = 0, output = from; left < leftCount; output++) {
            int candidate = buffer[left];
            boolean isRightFirst =
                    right < to && compareMember(sortedMembers[right], sortKeys[candidate], json, starts[candidate]) < 0;
            sortedMembers[output] = isRightFirst ? sortedMembers[right++] : buffer[left++];
        }
    }

    private int compareMember(int member, int sortKey, byte[] text, int memberStart) {
        return sortKeys[member] == sortKey
                ? JsonText.compareNames(json, starts[member], text, memberStart)
                : Integer.compare(sortKeys[member], sortKey);
    }
}
