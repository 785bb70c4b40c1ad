package io.arcstore.model.json;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Specifies the exact text that a merge patch yields, which replaying a stored log must reproduce. */
final class ReferenceMergePatch {
    /** {@code prefix} is the text from the name to the value. */
    private record Member(int start, String name, String prefix, String value) {}

    private ReferenceMergePatch() {}

    static String applyPatch(String target, String patch) {
        if (!patch.strip().startsWith("{")) {
            return patch;
        }
        List<Member> members = parseMembers(target);
        Map<String, Member> lastMembers = indexByName(members);
        Map<String, Member> changes = indexByName(parseMembers(patch));
        StringJoiner output = new StringJoiner(",", "{", "}");
        for (Member member : members) {
            Member change = changes.get(member.name());
            if (change == null) {
                output.add(member.prefix() + member.value());
            } else if (!change.value().equals("null") && member.equals(lastMembers.get(member.name()))) {
                output.add(member.prefix() + applyPatch(member.value(), change.value()));
            }
        }
        for (Member change : changes.values()) {
            if (!change.value().equals("null") && !lastMembers.containsKey(change.name())) {
                output.add(change.prefix() + applyPatch("{}", change.value()));
            }
        }
        return output.toString();
    }

    private static Map<String, Member> indexByName(List<Member> members) {
        Map<String, Member> lastByName = new LinkedHashMap<>();
        members.forEach(member -> lastByName.put(member.name(), member));
        return lastByName;
    }

    private static List<Member> parseMembers(String json) {
        List<Member> members = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(json.toCharArray())) {
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            while (isObject && parser.nextToken() == JsonToken.PROPERTY_NAME) {
                String name = parser.currentName();
                int start = (int) parser.currentTokenLocation().getCharOffset();
                parser.nextToken();
                int valueStart = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                int end = (int) parser.currentLocation().getCharOffset();
                members.add(
                        new Member(start, name, json.substring(start, valueStart), json.substring(valueStart, end)));
            }
        }
        return members;
    }
}
