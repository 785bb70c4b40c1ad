package io.arcstore.model.json;

import io.arcstore.model.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** RFC 7396 on source text: the output is assembled from ranges of the inputs, so no name or value is re-encoded. */
final class MergePatch {
    /** An object member as offsets into {@code text}. {@code children} is null unless its value is a parsed object. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Member(
            String name,
            char[] text,
            int start,
            int valueStart,
            int end,
            boolean isNull,
            @Nullable Members children) {}

    /** The members of one object in source order, and the last member of each name. */
    private record Members(List<Member> inOrder, Map<String, Member> lastByName) {
        Members() {
            this(new ArrayList<>(), new LinkedHashMap<>());
        }

        boolean isLastOfName(Member member) {
            return lastByName.getOrDefault(member.name(), member).start() == member.start();
        }
    }

    private MergePatch() {}

    static byte[] apply(byte[] target, byte[] patch) {
        Members patchMembers = parseRoot(patch, null);
        if (patchMembers == null) {
            return patch;
        }
        StringBuilder output = new StringBuilder(target.length + patch.length);
        appendObject(parseRoot(target, patchMembers), patchMembers, output);
        return output.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static @Nullable Members parseRoot(byte[] json, @Nullable Members filter) {
        return JsonReader.<@Nullable Members>parse(json, ErrorCode.INVALID_DOCUMENT, "document", reader -> {
            if (reader.isObject()) {
                return parseObject(reader, filter);
            }
            reader.skipDocument();
            return null;
        });
    }

    /** Parses the current object. With a {@code filter}, descends only into members that are objects there too. */
    private static Members parseObject(JsonReader reader, @Nullable Members filter) {
        Members members = new Members();
        for (String name = reader.nextName(); name != null; name = reader.nextName()) {
            int start = reader.getTokenStart();
            reader.nextValue();
            int valueStart = reader.getTokenStart();
            boolean isNull = reader.isNull();
            Member filterMember = filter == null ? null : filter.lastByName().get(name);
            Members childFilter = filterMember == null ? null : filterMember.children();
            Members children = null;
            if (reader.isObject() && (filter == null || childFilter != null)) {
                children = parseObject(reader, childFilter);
            } else {
                reader.skipDocument();
            }
            Member member =
                    new Member(name, reader.getText(), start, valueStart, reader.getTokenEnd(), isNull, children);
            members.inOrder().add(member);
            if (filter == null || filterMember != null) {
                members.lastByName().put(name, member);
            }
        }
        return members;
    }

    private static void appendObject(@Nullable Members target, Members patch, StringBuilder output) {
        Members existing = target == null ? new Members() : target;
        output.append('{');
        int emptyLength = output.length();
        for (Member member : existing.inOrder()) {
            Member change = patch.lastByName().get(member.name());
            if (change == null) {
                appendRange(member, member.start(), member.end(), output).append(',');
            } else if (!change.isNull() && existing.isLastOfName(member)) {
                appendMember(member, member.children(), change, output);
            }
        }
        for (Member change : patch.lastByName().values()) {
            if (!change.isNull() && !existing.lastByName().containsKey(change.name())) {
                appendMember(change, null, change, output);
            }
        }
        output.setLength(Math.max(emptyLength, output.length() - 1)); // Removes the last comma.
        output.append('}');
    }

    private static void appendMember(Member nameSource, @Nullable Members target, Member change, StringBuilder output) {
        appendRange(nameSource, nameSource.start(), nameSource.valueStart(), output);
        Members nestedPatch = change.children();
        if (nestedPatch == null) {
            appendRange(change, change.valueStart(), change.end(), output);
        } else {
            appendObject(target, nestedPatch, output);
        }
        output.append(',');
    }

    private static StringBuilder appendRange(Member source, int start, int end, StringBuilder output) {
        return output.append(source.text(), start, end - start);
    }
}
