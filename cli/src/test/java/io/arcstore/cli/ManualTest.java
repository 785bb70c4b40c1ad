package io.arcstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManualTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Path JOURNAL = ROOT.resolve("journal");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

    private record Link(Path page, Path target, String anchor) {}

    @Test
    void commandReferenceIsCurrent() throws IOException {
        checkGeneratedPage("commands.md", CommandReference.renderPage());
    }

    @Test
    void metricReferenceIsCurrent() throws IOException {
        checkGeneratedPage("metrics.md", MetricReference.renderPage(ROOT));
    }

    @Test
    void httpReferenceIsCurrent() throws IOException {
        checkGeneratedPage("http.md", HttpReference.renderPage(ROOT));
    }

    @Test
    void settingReferenceIsCurrent() throws IOException {
        checkGeneratedPage("settings.md", SettingReference.renderPage());
    }

    @Test
    void errorReferenceHasEveryCodeWithItsStatus() throws IOException {
        String page = Files.readString(ROOT.resolve("docs/reference/errors.md"));

        assertThat(ErrorCode.values()).allSatisfy(code -> assertThat(page).contains("| `" + code + "` |"));
        assertThat(HttpReference.listErrorRowPatterns(ROOT))
                .isNotEmpty()
                .allSatisfy(pattern -> assertThat(page).containsPattern(pattern));
    }

    /** The row of each constant ends with a Markdown comment that names it. */
    @Test
    void limitReferenceHasTheValueOfEveryLimit() throws IOException {
        List<String> lines = Files.readAllLines(ROOT.resolve("docs/reference/limits.md"));

        assertThat(Limits.class.getFields())
                .allSatisfy(field -> assertThat(lines)
                        .filteredOn(line -> line.contains("<!-- " + field.getName() + " -->"))
                        .singleElement(InstanceOfAssertFactories.STRING)
                        .contains("| " + formatLimit(field.getName(), field.getInt(null)) + " |"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"deploy/alerts.yml", "deploy/grafana-dashboard.json"})
    void queriesUseOnlyExistingMetrics(String fileName) throws IOException {
        String reference = MetricReference.renderPage(ROOT);

        assertThat(Pattern.compile("(arcstore_\\w+?)(_bucket)?\\b(?!\\*)")
                        .matcher(Files.readString(ROOT.resolve(fileName)))
                        .results())
                .isNotEmpty()
                .allSatisfy(match -> assertThat(reference).containsPattern("`" + match.group(1) + "[`{]"));
    }

    @Test
    void everyLinkHasItsTargetAndHeading() throws IOException {
        List<Link> brokenLinks = new ArrayList<>();
        for (Link link : listLinks(listPages())) {
            if (!Files.exists(link.target())
                    || (link.anchor() != null && !listAnchors(link.target()).contains(link.anchor()))) {
                brokenLinks.add(link);
            }
        }

        assertThat(brokenLinks).isEmpty();
    }

    /** The release archive has no journal. */
    @Test
    void manualDoesNotLinkToTheJournal() throws IOException {
        assertThat(listLinks(listPages()))
                .isNotEmpty()
                .filteredOn(link -> link.target().startsWith(JOURNAL))
                .isEmpty();
    }

    @Test
    void readmeLinksToEveryPageOrToItsIndex() throws IOException {
        List<Path> targets = new ArrayList<>(listTargets(ROOT.resolve("README.md")));
        for (Path index :
                targets.stream().filter(path -> path.endsWith("README.md")).toList()) {
            targets.addAll(listTargets(index));
        }

        assertThat(targets).containsAll(listMarkdownFiles(ROOT.resolve("docs")));
    }

    @Test
    void readmeHasFewerThan900Words() throws IOException {
        assertThat(countWords(ROOT.resolve("README.md"))).isPositive().isLessThan(900);
    }

    @Test
    void manualHasFewerThan20000WordsWithoutReferenceAndInternals() throws IOException {
        long wordCount = countWords(ROOT.resolve("README.md"));
        for (Path page : listMarkdownFiles(ROOT.resolve("docs"))) {
            if (!page.startsWith(ROOT.resolve("docs/reference")) && !page.startsWith(ROOT.resolve("docs/internals"))) {
                wordCount += countWords(page);
            }
        }

        assertThat(wordCount).isLessThan(20_000);
    }

    @Test
    void journalIndexListsEveryEntry() throws IOException {
        Path index = JOURNAL.resolve("README.md");

        assertThat(Stream.concat(Stream.of(index), listTargets(index).stream())
                        .filter(path -> path.startsWith(JOURNAL)))
                .containsExactlyInAnyOrderElementsOf(listMarkdownFiles(JOURNAL));
    }

    private static void checkGeneratedPage(String fileName, String expectedText) throws IOException {
        Path page = ROOT.resolve("docs/reference").resolve(fileName);
        if (Boolean.getBoolean("arcstore.updateReference")) {
            Files.writeString(page, expectedText);
        }

        assertThat(page).as("run scripts/update-reference").content().isEqualTo(expectedText);
    }

    /** Counts as {@code wc -w} does. The known issues have no limit, because they must be complete. */
    private static long countWords(Path page) throws IOException {
        return Pattern.compile("\\S+")
                .matcher(Files.readString(page).replaceFirst("(?s)\n## Known issues\n.*?\n## ", "\n## "))
                .results()
                .count();
    }

    private static String formatLimit(String constantName, int value) {
        if (!constantName.endsWith("_BYTES")) {
            return String.format(Locale.ROOT, "%,d", value);
        }
        return value % (1 << 20) == 0 ? (value >> 20) + " MiB" : value / 1024 + " KiB";
    }

    private static List<Path> listPages() throws IOException {
        return Stream.concat(
                        Stream.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")),
                        listMarkdownFiles(ROOT.resolve("docs")).stream())
                .toList();
    }

    private static List<Path> listMarkdownFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(".md")).toList();
        }
    }

    private static List<Path> listTargets(Path page) throws IOException {
        return listLinks(List.of(page)).stream().map(Link::target).toList();
    }

    private static List<Link> listLinks(List<Path> pages) throws IOException {
        List<Link> links = new ArrayList<>();
        for (Path page : pages) {
            RELATIVE_LINK
                    .matcher(Files.readString(page))
                    .results()
                    .forEach(match -> links.add(new Link(
                            page,
                            match.group(1).isEmpty()
                                    ? page
                                    : page.resolveSibling(match.group(1)).normalize(),
                            match.group(2))));
        }
        return links;
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceFirst("#+ ", "")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
