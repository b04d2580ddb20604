package kestrel.peers;

import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;

/** Latency against rate as an SVG: the median beside the 99th percentile, on the same logarithmic axes. */
final class Chart {
    private static final int PLOT_WIDTH = 420;
    private static final int PLOT_HEIGHT = 340;
    private static final int MARGIN = 60;
    private static final int LEGEND_WIDTH = 240;
    private static final int LINE_HEIGHT = 22;
    /** By {@link Contender}, and told apart with any kind of colour vision. */
    private static final List<String> COLOURS = List.of("#d55e00", "#0072b2", "#009e73");

    /** A logarithmic scale from one pixel to another, a little wider than its values. */
    private record Axis(double low, double high, double fromPixel, double toPixel) {
        static Axis covering(DoubleStream values, double fromPixel, double toPixel) {
            DoubleSummaryStatistics range = values.summaryStatistics();
            return new Axis(range.getMin() / 1.6, range.getMax() * 1.6, fromPixel, toPixel);
        }

        double pixel(double value) {
            return fromPixel + (toPixel - fromPixel) * Math.log(value / low) / Math.log(high / low);
        }

        /** 1, 2, 5, 10, 20 and so on. */
        DoubleStream ticks() {
            return DoubleStream.iterate(1, power -> power <= high, power -> power * 10)
                    .flatMap(power -> DoubleStream.of(power, 2 * power, 5 * power))
                    .filter(tick -> tick >= low && tick <= high);
        }
    }

    private final StringBuilder svg = new StringBuilder();
    private final List<Series> all;

    private Chart(List<Series> all) {
        this.all = all;
    }

    /** At least one series must have figures. */
    static String of(String title, List<Series> all) {
        return new Chart(all).draw(title);
    }

    private String draw(String title) {
        int legendLeft = 2 * (MARGIN + PLOT_WIDTH) + 20;
        add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                legendLeft + LEGEND_WIDTH, PLOT_HEIGHT + 2 * MARGIN);
        add("<rect width='100%%' height='100%%' fill='white'/>");
        add("<text x='%d' y='24' font-size='15'>%s</text>", MARGIN, title);
        plot("p50", Figures::p50Micros, MARGIN);
        plot("p99", Figures::p99Micros, 2 * MARGIN + PLOT_WIDTH);
        int y = MARGIN + 10;
        for (Series series : all) {
            add("<path d='M%d %dh28' %s/>", legendLeft, y, stroke(series));
            text(legendLeft + 36, y + 4, "start", series.name());
            y += LINE_HEIGHT;
        }
        text(legendLeft, y + 10, "start", "hollow: fell behind or failed checks");
        add("</svg>");
        return svg.toString();
    }

    private void plot(String name, ToLongFunction<Figures> micros, int left) {
        int bottom = MARGIN + PLOT_HEIGHT;
        Axis x = Axis.covering(
                all.stream().flatMap(series -> series.figures.keySet().stream()).mapToDouble(rate -> rate),
                left,
                left + PLOT_WIDTH);
        Axis y = Axis.covering(
                all.stream()
                        .flatMap(series -> series.figures.values().stream())
                        .flatMapToDouble(each -> DoubleStream.of((double) each.p50Micros(), (double) each.p99Micros()))
                        .map(value -> Math.max(1, value)),
                bottom,
                MARGIN);
        x.ticks().forEach(rate -> {
            add("<path d='M%.1f %dV%d' stroke='#ddd'/>", x.pixel(rate), MARGIN, bottom);
            text(x.pixel(rate), bottom + 16, "middle", rate >= 1e6 ? shifted(rate, 6) + "M" : shifted(rate, 3) + "k");
        });
        y.ticks().forEach(tick -> {
            add("<path d='M%d %.1fh%d' stroke='#ddd'/>", left, y.pixel(tick), PLOT_WIDTH);
            text(left - 6, y.pixel(tick) + 4, "end", shifted(tick, 3));
        });
        add("<path d='M%d %dV%dh%d' fill='none' stroke='#444'/>", left, MARGIN, bottom, PLOT_WIDTH);
        text(left, MARGIN - 8, "start", name + " from intended send time to result, ms");
        text(left + PLOT_WIDTH / 2.0, bottom + 38, "middle", "messages offered a second");
        all.forEach(series -> line(series, micros, x, y));
    }

    private void line(Series series, ToLongFunction<Figures> micros, Axis x, Axis y) {
        StringBuilder points = new StringBuilder();
        series.figures.forEach((rate, figures) -> {
            double atX = x.pixel(rate);
            double atY = y.pixel((double) Math.max(1, micros.applyAsLong(figures)));
            points.append(String.format(Locale.ROOT, "%.1f,%.1f ", atX, atY));
            String fill = figures.isSound() ? colour(series) : "none";
            add("<circle cx='%.1f' cy='%.1f' r='4' fill='%s' stroke='%s'/>", atX, atY, fill, colour(series));
        });
        add("<polyline points='%s' fill='none' %s/>", points.toString().strip(), stroke(series));
    }

    private static String colour(Series series) {
        return COLOURS.get(series.contender.ordinal());
    }

    private static String stroke(Series series) {
        return "stroke='" + colour(series) + "' stroke-width='2'" + (series.spin ? " stroke-dasharray='6 4'" : "");
    }

    private static String shifted(double value, int places) {
        return BigDecimal.valueOf(value)
                .movePointLeft(places)
                .stripTrailingZeros()
                .toPlainString();
    }

    private void text(double x, double y, String anchor, String text) {
        add("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
    }

    @FormatMethod
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
