package kestrel.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;

class ReportTest {
    private static final long MILLI = 1_000_000;

    private static Series series() {
        Series series = new Series(Contender.AERON, true);
        series.figures.put(1000L, new Figures(1000, 500, 10_000, 11_000, 12_000, 1, 0, false));
        series.figures.put(2000L, new Figures(2000, 500, 10_001, 11_000, 12_000, 1, 0, false));
        series.figures.put(3000L, new Figures(2500, 500, 900, 1000, 1000, 1, 0, true));
        series.figures.put(4000L, new Figures(4000, 500, 900, 1000, 1000, 1, 7, false));
        series.failures.put(5000L, "no room");
        return series;
    }

    @Test
    void waitsRunFromWhenARequestWasDueAndLeaveOutTheWarmUp() {
        Meter meter = new Meter(1000 * MILLI, 2000 * MILLI);
        meter.answered(0, 999 * MILLI);
        meter.answered(1100 * MILLI, 1101 * MILLI);
        meter.answered(1200 * MILLI, 1500 * MILLI);
        meter.answered(1201 * MILLI, 1601 * MILLI);

        Figures figures = Figures.parse(meter.finish(false).json());
        assertThat(figures.answeredPerSecond()).isEqualTo(3);
        assertThat(figures.p50Micros()).isBetween(300_000L, 300_300L);
        assertThat(figures.maxMicros()).isBetween(400_000L, 400_400L);
        assertThat(figures.gapMillis()).isEqualTo(300);
        assertThat(figures.fellBehind()).isTrue();
    }

    @Test
    void onlySoundRunsWithinTheLimitCountForTheHighestRate() {
        assertThat(Table.highestRates(List.of(series()))).contains("aeron, spinning: 1,000");
        assertThat(Table.of(List.of(series()))).contains("fell behind", "7 violations", "failed: no room");
    }

    @Test
    void theChartHasAPointForEachRunInEachPlot() throws Exception {
        String svg = Chart.of("title", List.of(series(), new Series(Contender.KESTREL, false)));
        Document chart =
                DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new InputSource(new StringReader(svg)));
        assertThat(chart.getElementsByTagName("circle").getLength()).isEqualTo(8);
        assertThat(svg).doesNotContain("NaN", "Infinity");
    }
}
