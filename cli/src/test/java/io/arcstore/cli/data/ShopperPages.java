package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Computes the page of each shopper from an import file, without any code of the product. */
final class ShopperPages {
    private static final Pattern RECORD =
            Pattern.compile("\\{\"coordinate\":\"(users/[^/]+)/([^\"]+)\",\"document\":(.*)}", Pattern.DOTALL);
    private static final String ORDER_PREFIX = "orders/";

    private ShopperPages() {}

    /** One document of a page, with its exact text. */
    record PageEntry(String coordinate, String json) {}

    /** Returns, by root: the profile, the last 10 orders from the newest, and the billing document. */
    static Map<String, List<PageEntry>> computePages(Path file) throws IOException {
        Map<String, Map<String, String>> documentsByRoot = new TreeMap<>();
        for (String line : readLines(file)) {
            Matcher record = RECORD.matcher(line);
            assertThat(record.matches()).as(line).isTrue();
            documentsByRoot
                    .computeIfAbsent(record.group(1), _ -> new HashMap<>())
                    .put(record.group(2), record.group(3));
        }
        Map<String, List<PageEntry>> pages = new TreeMap<>();
        documentsByRoot.forEach((root, documents) -> {
            List<String> paths = documents.keySet().stream()
                    .filter(path -> path.startsWith(ORDER_PREFIX))
                    .sorted(Comparator.comparing(
                            path -> new BigInteger(path.substring(ORDER_PREFIX.length())).negate()))
                    .limit(10)
                    .collect(Collectors.toCollection(ArrayList::new));
            paths.addFirst("profile");
            paths.addLast("billing");
            pages.put(
                    root,
                    paths.stream()
                            .filter(documents::containsKey)
                            .map(path -> new PageEntry(root + "/" + path, documents.get(path)))
                            .toList());
        });
        return pages;
    }

    static List<String> readLines(Path gzipFile) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(gzipFile))) {
            return new String(input.readAllBytes(), UTF_8).lines().toList();
        }
    }

    /** Writes 500 shoppers in random order. Order ids differ in length, and some shoppers lack a document. */
    static Path generateFile(Path gzipFile) throws IOException {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>();
        for (int shopper = 0; shopper < 500; shopper++) {
            List<String> paths = new ArrayList<>(List.of("profile", shopper % 7 == 0 ? "cancellations/C1" : "billing"));
            random.ints(1, 2000).distinct().limit(random.nextInt(16)).forEach(order -> paths.add(ORDER_PREFIX + order));
            for (String path : paths) {
                lines.add("{\"coordinate\":\"users/" + shopper + "/" + path + "\",\"document\":{\"total\": "
                        + lines.size() + ".50, \"note\":\"" + "é\\n".repeat(random.nextInt(200)) + "\"}}");
            }
        }
        Collections.shuffle(lines, random);
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(gzipFile))) {
            output.write(String.join("\n", lines).getBytes(UTF_8));
        }
        return gzipFile;
    }
}
