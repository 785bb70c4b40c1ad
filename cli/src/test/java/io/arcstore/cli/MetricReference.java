package io.arcstore.cli;

import io.arcstore.node.core.Counter;
import io.arcstore.server.monitoring.Metric;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Renders {@code docs/reference/metrics.md} from {@link Metric}, and from the comments of {@link Counter}. */
final class MetricReference {
    private static final String INTRODUCTION = """
            # Metrics

            `scripts/update-reference` generates this page. [Monitoring](../operating/monitoring.md) says how to scrape the metrics.
            A value that is unknown has no sample. Every process also has the usual `jvm_` and `process_` metrics.
            """;

    private MetricReference() {}

    static String renderPage(Path repositoryRoot) throws IOException {
        StringBuilder page = new StringBuilder(INTRODUCTION);
        for (Metric.Source source : Metric.Source.values()) {
            page.append("\n## ").append(getTitle(source)).append("\n\n| Metric | Type | Meaning |\n|---|---|---|\n");
            for (Metric metric : Metric.values()) {
                if (metric.getSource() == source) {
                    page.append(formatRow(metric));
                }
            }
        }
        page.append(
                "\n## Events on a node\n\nThese are also the `counters` of a node in the status.\n\n| Counter | Meaning |\n|---|---|\n");
        String counterSource = Files.readString(repositoryRoot.resolve(
                "node/src/main/java/" + Counter.class.getName().replace('.', '/') + ".java"));
        for (Counter counter : Counter.values()) {
            Matcher comment = Pattern.compile("/\\*\\* (.*) \\*/\\s+" + counter.name() + "\\b")
                    .matcher(counterSource);
            if (!comment.find()) {
                throw new IllegalStateException("Counter." + counter + " has no Javadoc comment of one line");
            }
            page.append("| `arcstore_%s_total` | %s |\n"
                    .formatted(counter.name().toLowerCase(Locale.ROOT), comment.group(1)));
        }
        return page.toString();
    }

    private static String getTitle(Metric.Source source) {
        return switch (source) {
            case BOTH -> "Nodes and gateways";
            case GATEWAY -> "The cluster, from a gateway";
            case NODE -> "Nodes";
        };
    }

    private static String formatRow(Metric metric) {
        return "| `%s%s%s` | %s | %s |\n"
                .formatted(
                        metric.getName(),
                        metric.getType() == Metric.Type.COUNTER ? "_total" : "",
                        metric.getLabelNames().isEmpty() ? "" : "{" + String.join(",", metric.getLabelNames()) + "}",
                        metric.getType().name().toLowerCase(Locale.ROOT),
                        metric.getHelp());
    }
}
