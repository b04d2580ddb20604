package kestrel.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Vitals.Reading;
import kestrel.protocol.Words;
import kestrel.state.ChunkPool;
import org.jspecify.annotations.Nullable;

/** One page of metrics in Prometheus's text format. */
final class Exposition {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final double MICROS_PER_SECOND = 1e6;
    private static final String COUNTER_SUFFIX = "_total";

    private final MetricSnapshots.Builder page = MetricSnapshots.builder();

    private Exposition() {}

    /** Without vitals, the page says that the loop does not answer, and has only what is known from outside it. */
    static String of(@Nullable Vitals vitals, @Nullable Instant certificatesEnd) throws IOException {
        Exposition exposition = new Exposition();
        exposition.add(
                "kestrel_responsive", "Whether the process's loop answered this scrape.", vitals == null ? 0 : 1);
        if (vitals != null) {
            exposition.addVitals(vitals);
        }
        if (certificatesEnd != null) {
            exposition.add(
                    "kestrel_certificate_expiry_seconds",
                    "When the first certificate that this process needs ends, since the Unix epoch.",
                    (double) certificatesEnd.getEpochSecond());
        }
        exposition.addProcess();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.builder().build().write(out, exposition.page.build());
        return out.toString(StandardCharsets.UTF_8);
    }

    private void addVitals(Vitals vitals) {
        for (Vital vital : Vital.values()) {
            List<Reading> readings = vitals.all(vital);
            if (readings.isEmpty() || vital.isMoney() || vital == Vital.GATEWAY_RESULT_SUM_SECONDS) {
                continue;
            }
            if (vital == Vital.GATEWAY_RESULT_BUCKET) {
                addLatency(readings, vitals.sum(Vital.GATEWAY_RESULT_SUM_SECONDS));
                continue;
            }
            String name = "kestrel_" + Words.of(vital);
            double divisor = name.endsWith("_seconds") ? MICROS_PER_SECOND : 1;
            add(
                    name,
                    vital.help(),
                    readings.stream()
                            .map(reading -> Map.entry(
                                    vital.label().isEmpty() ? Labels.EMPTY : Labels.of(vital.label(), reading.label()),
                                    (double) reading.value() / divisor))
                            .toList());
        }
    }

    private void addLatency(List<Reading> buckets, long sumMicros) {
        double[] bounds = buckets.stream()
                .mapToDouble(bucket -> bucket.label().isEmpty()
                        ? Double.POSITIVE_INFINITY
                        : Double.parseDouble(bucket.label()) / MICROS_PER_SECOND)
                .toArray();
        long[] counts = buckets.stream().mapToLong(Reading::value).toArray();
        page.metricSnapshot(HistogramSnapshot.builder()
                .name("kestrel_gateway_result_seconds")
                .help(Vital.GATEWAY_RESULT_BUCKET.help())
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                        .sum((double) sumMicros / MICROS_PER_SECOND)
                        .build())
                .build());
    }

    /** The JVM's management beans would cost megabytes, for the same figures. */
    private void addProcess() throws IOException {
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(used ->
                        add("process_cpu_seconds_total", "Processor time used.", (double) used.toMillis() / 1000));
        Path status = Path.of("/proc/self/status");
        for (String line : Files.isReadable(status) ? Files.readAllLines(status) : List.<String>of()) {
            if (line.startsWith("VmRSS:")) {
                add(
                        "process_resident_memory_bytes",
                        "Memory in use.",
                        Double.parseDouble(line.replaceAll("\\D", "")) * 1024);
            }
        }
        add("kestrel_heap_used_bytes", "Heap and tables in use, garbage included.", (double) ChunkPool.usedBytes());
        add("kestrel_heap_limit_bytes", "The heap's limit.", (double)
                Runtime.getRuntime().maxMemory());
    }

    private void add(String name, String help, double value) {
        add(name, help, List.of(Map.entry(Labels.EMPTY, value)));
    }

    private void add(String name, String help, List<Map.Entry<Labels, Double>> points) {
        if (name.endsWith(COUNTER_SUFFIX)) {
            CounterSnapshot.Builder counter = CounterSnapshot.builder()
                    .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                    .help(help);
            points.forEach(point -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(point.getKey())
                    .value(point.getValue())
                    .build()));
            page.metricSnapshot(counter.build());
        } else {
            GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
            points.forEach(point -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(point.getKey())
                    .value(point.getValue())
                    .build()));
            page.metricSnapshot(gauge.build());
        }
    }
}
