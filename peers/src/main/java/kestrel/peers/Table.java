package kestrel.peers;

import java.util.List;
import java.util.Locale;

/** The comparison as a Markdown table that also reads well in a terminal. */
final class Table {
    private static final long P99_LIMIT_MICROS = 10_000;

    private Table() {}

    static String of(List<Series> all) {
        StringBuilder text = new StringBuilder();
        text.append(
                row("system", "offered/s", "answered/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "gap ms", "note"));
        text.append(row("---", "---:", "---:", "---:", "---:", "---:", "---:", "---:", "---"));
        for (Series series : all) {
            series.figures.forEach((rate, figures) -> text.append(row(
                    series.name(),
                    count(rate),
                    count(figures.answeredPerSecond()),
                    millis(figures.p50Micros()),
                    millis(figures.p99Micros()),
                    millis(figures.p999Micros()),
                    millis(figures.maxMicros()),
                    String.format(Locale.ROOT, "%.1f", figures.gapMillis()),
                    note(figures))));
            series.failures.forEach((rate, cause) ->
                    text.append(row(series.name(), count(rate), "", "", "", "", "", "", "failed: " + cause)));
        }
        return text.toString();
    }

    static String highestRates(List<Series> all) {
        StringBuilder text = new StringBuilder("Highest rate tried with a p99 within 10 ms:\n");
        for (Series series : all) {
            long rate = series.highestRate(P99_LIMIT_MICROS);
            text.append("- %s: %s%n".formatted(series.name(), rate == 0 ? "none" : count(rate)));
        }
        return text.toString();
    }

    private static String note(Figures figures) {
        if (figures.violations() > 0) {
            return figures.violations() + " violations";
        }
        return figures.fellBehind() ? "fell behind" : "";
    }

    private static String row(Object... cells) {
        return String.format(Locale.ROOT, "| %-23s | %10s | %10s | %8s | %8s | %8s | %8s | %8s | %s%n", cells);
    }

    private static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    private static String millis(long micros) {
        return String.format(Locale.ROOT, "%.2f", micros / 1e3);
    }
}
