package io.arcstore.model.json;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * RFC 7396 on source text: the output is assembled from ranges of the inputs, so no name or value is re-encoded. Logs hold
 * patches, so the output for given inputs must never change.
 *
 * <p>Only the patch is indexed. A first pass over the target finds the last occurrence of each patched name, and a second
 * one writes the output.
 */
final class MergePatch {
    /** The offset of a target object that does not exist. No member of the target is after it. */
    private static final int NO_TARGET = Integer.MAX_VALUE - 1;

    /** The match of a member that has been appended as a new one, so that a repetition of its name is skipped. */
    private static final int APPENDED = Integer.MAX_VALUE;

    private final byte[] target;
    private final byte[] patch;
    private final MemberIndex changes;
    private final ByteBuffer output;

    /**
     * For each member of the patch, the offset of the last target member with its path, or 0. An offset before the object
     * that is being merged belongs to an overridden repetition of an ancestor, and so is no match.
     */
    private final int[] matchStarts;

    private MergePatch(byte[] target, byte[] patch, int patchStart, ByteBuffer output) {
        this.target = target;
        this.patch = patch;
        this.changes = new MemberIndex(patch, patchStart);
        this.output = output;
        this.matchStarts = new int[changes.getMemberCount()];
    }

    static byte[] apply(byte[] target, byte[] patch) {
        int patchStart = JsonText.skipWhitespace(patch, 0);
        if (patch[patchStart] != '{') {
            return patch;
        }
        ByteBuffer output = ByteBuffer.allocate(target.length + patch.length);
        new MergePatch(target, patch, patchStart, output).appendRoot();
        return Arrays.copyOf(output.array(), output.position());
    }

    private void appendRoot() {
        int targetStart = findTargetObject(JsonText.skipWhitespace(target, 0));
        if (targetStart != NO_TARGET) {
            findMatches(MemberIndex.ROOT, targetStart);
        }
        appendObject(MemberIndex.ROOT, targetStart);
    }

    private int findTargetObject(int valueStart) {
        return target[valueStart] == '{' ? valueStart : NO_TARGET;
    }

    /** Matches the descendants of {@code parent} with the target object at {@code objectStart}, and returns its end. */
    private int findMatches(int parent, int objectStart) {
        int offset = JsonText.findNextMember(target, objectStart + 1);
        while (target[offset] != '}') {
            int change = changes.findLastChild(parent, target, offset);
            if (change != MemberIndex.NOT_FOUND) {
                matchStarts[change] = offset;
            }
            int valueStart = JsonText.findValueStart(target, offset);
            int valueEnd = change != MemberIndex.NOT_FOUND && target[valueStart] == '{'
                    ? findMatches(change, valueStart)
                    : JsonText.findValueEnd(target, valueStart);
            offset = JsonText.findNextMember(target, valueEnd);
        }
        return offset + 1;
    }

    /**
     * Appends the target object at {@code objectStart}, patched by the children of {@code parent}. Returns the offset after
     * it, or {@link #NO_TARGET} if that was the argument.
     */
    private int appendObject(int parent, int objectStart) {
        output.put((byte) '{');
        int objectEnd = NO_TARGET;
        if (objectStart != NO_TARGET) {
            int offset = JsonText.findNextMember(target, objectStart + 1);
            while (target[offset] != '}') {
                offset = JsonText.findNextMember(target, appendExistingMember(parent, offset));
            }
            objectEnd = offset + 1;
        }
        appendNewMembers(parent, objectStart);
        output.put((byte) '}');
        return objectEnd;
    }

    /** Copies, patches or omits the target member at {@code memberStart}, and returns the offset after it. */
    private int appendExistingMember(int parent, int memberStart) {
        int change = changes.findLastChild(parent, target, memberStart);
        int valueStart = JsonText.findValueStart(target, memberStart);
        if (change == MemberIndex.NOT_FOUND) {
            int valueEnd = JsonText.findValueEnd(target, valueStart);
            startMember(target, memberStart, valueEnd);
            return valueEnd;
        }
        int mergedEnd = NO_TARGET;
        if (matchStarts[change] == memberStart && !isRemoval(change)) {
            startMember(target, memberStart, valueStart);
            mergedEnd = appendValue(change, findTargetObject(valueStart));
        }
        return mergedEnd == NO_TARGET ? JsonText.findValueEnd(target, valueStart) : mergedEnd;
    }

    /** A repeated name has the position of its first occurrence and the text of its last. */
    private void appendNewMembers(int parent, int objectStart) {
        for (int child = parent + 1; child < changes.getSubtreeEnd(parent); child = changes.getSubtreeEnd(child)) {
            int change = matchStarts[child] > 0 ? child : changes.findLastChild(parent, patch, changes.getStart(child));
            if (matchStarts[change] <= objectStart) {
                matchStarts[change] = APPENDED;
                if (!isRemoval(change)) {
                    startMember(patch, changes.getStart(change), findPatchValue(change));
                    appendValue(change, NO_TARGET);
                }
            }
        }
    }

    /** Returns the end of the target object at {@code objectStart} if it was merged, or else {@link #NO_TARGET}. */
    private int appendValue(int change, int objectStart) {
        int valueStart = findPatchValue(change);
        if (patch[valueStart] == '{') {
            return appendObject(change, objectStart);
        }
        output.put(patch, valueStart, JsonText.findValueEnd(patch, valueStart) - valueStart);
        return NO_TARGET;
    }

    private void startMember(byte[] source, int start, int end) {
        if (output.get(output.position() - 1) != '{') {
            output.put((byte) ',');
        }
        output.put(source, start, end - start);
    }

    private boolean isRemoval(int change) {
        return patch[findPatchValue(change)] == 'n';
    }

    private int findPatchValue(int change) {
        return JsonText.findValueStart(patch, changes.getStart(change));
    }
}
