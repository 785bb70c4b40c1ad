package io.arcstore.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares two outputs of {@code Codec.describeSchema} by structure, so that renaming a type or a field is no change. */
final class SchemaComparison {
    private static final Pattern MEMBER =
            Pattern.compile("(?:(?<name>\\w+): )?(?<type>[\\w.\\[\\]?]+)(?:#(?<number>\\d+))?(?:@(?<since>\\d+))?");
    private static final String TYPE_NAME = "[\\w.]+";

    private final Map<String, Definition> released;
    private final Map<String, Definition> current;
    private final int version;
    private final boolean isStored;
    private final Set<List<String>> comparedPairs = new HashSet<>();
    private final Set<String> problems = new TreeSet<>();

    private record Member(String name, String type, int since) {}

    /** {@code numbered} has the optional fields of a record, or else the variants. */
    private record Definition(boolean isRecord, List<Member> required, Map<String, Member> numbered) {}

    /** {@code version} is the format version that additions must declare. */
    SchemaComparison(String releasedSchema, String currentSchema, int version, boolean isStored) {
        this.released = parseSchema(releasedSchema);
        this.current = parseSchema(currentSchema);
        this.version = version;
        this.isStored = isStored;
    }

    /** Returns the incompatible changes. A type that no other type contains is matched by its name. */
    Set<String> findProblems() {
        released.keySet().stream().filter(current::containsKey).forEach(name -> compareDefinitions(name, name));
        Set<String> unmatched = new TreeSet<>(released.keySet());
        comparedPairs.forEach(pair -> unmatched.remove(pair.getFirst()));
        unmatched.forEach(name -> problems.add(name + " is no longer part of the format"));
        return problems;
    }

    private void compareDefinitions(String releasedName, String name) {
        if (!comparedPairs.add(List.of(releasedName, name))) {
            return;
        }
        Definition before = released.get(releasedName);
        Definition after = current.get(name);
        if (before.isRecord() != after.isRecord()
                || before.required().size() != after.required().size()) {
            problems.add(name + " changed its required components; annotate a new component with @OptionalField");
            return;
        }
        List<String> releasedNames =
                before.required().stream().map(Member::name).toList();
        for (int index = 0; index < releasedNames.size(); index++) {
            Member member = after.required().get(index);
            if (releasedNames.contains(member.name()) && releasedNames.indexOf(member.name()) != index) {
                problems.add(name + ": " + member.name() + " changed its index");
            }
            compareMembers(name, before.required().get(index), member);
        }
        before.numbered().forEach((number, member) -> {
            if (after.numbered().containsKey(number)) {
                compareMembers(name, member, after.numbered().get(number));
            } else {
                problems.add(name + " lost " + member.name() + "#" + number);
            }
        });
        after.numbered().forEach((number, member) -> {
            if (!before.numbered().containsKey(number) && member.since() < version && (isStored || !after.isRecord())) {
                problems.add(name + ": " + member.name() + " is new" + (isStored ? " in stored data" : "")
                        + "; if that is intended, annotate it with @Since and a Feature of format version " + version);
            }
        });
    }

    private void compareMembers(String owner, Member before, Member after) {
        String releasedType = before.type().replaceAll("[\\[\\]?]", "");
        String type = after.type().replaceAll("[\\[\\]?]", "");
        boolean hasSameWrappers =
                before.type().replaceAll(TYPE_NAME, "").equals(after.type().replaceAll(TYPE_NAME, ""));
        boolean isEnumConstant =
                !current.get(owner).isRecord() && !released.containsKey(releasedType) && !current.containsKey(type);
        if (hasSameWrappers && released.containsKey(releasedType) && current.containsKey(type)) {
            compareDefinitions(releasedType, type);
        } else if (!isEnumConstant && !before.type().equals(after.type())) {
            problems.add(owner + ": " + after.name() + " changed from " + before.type() + " to " + after.type());
        }
    }

    private static Map<String, Definition> parseSchema(String schema) {
        Map<String, Definition> definitions = new HashMap<>();
        for (String line : schema.lines().toList()) {
            String[] parts = line.split(" = ", 2);
            Definition definition = new Definition(parts[1].startsWith("("), new ArrayList<>(), new TreeMap<>());
            for (Matcher matcher = MEMBER.matcher(parts[1]); matcher.find(); ) {
                Member member = new Member(
                        matcher.group(matcher.group("name") == null ? "type" : "name"),
                        matcher.group("type"),
                        matcher.group("since") == null ? 0 : Integer.parseInt(matcher.group("since")));
                if (matcher.group("number") == null) {
                    definition.required().add(member);
                } else {
                    definition.numbered().put(matcher.group("number"), member);
                }
            }
            definitions.put(parts[0], definition);
        }
        return definitions;
    }
}
