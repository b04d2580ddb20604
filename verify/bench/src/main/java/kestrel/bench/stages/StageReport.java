package kestrel.bench.stages;

import static java.util.stream.Collectors.averagingLong;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collector;
import kestrel.bench.stages.Passages.Leg;

/** The figures of {@code bench --stages}. */
final class StageReport {
    /** From the quickest to the slowest. */
    private final List<List<Leg>> requests;

    StageReport(List<List<Leg>> followed) {
        requests = followed.stream()
                .sorted(Comparator.comparingLong(
                        legs -> legs.stream().mapToLong(Leg::micros).sum()))
                .toList();
    }

    void addTo(BiConsumer<String, Object> figures) {
        figures.accept("stages_p50_us", means(0.45, 0.55));
        figures.accept("stages_p99_us", means(0.985, 0.995));
        figures.accept("stages_p999_us", means(0.9985, 0.9995));
        figures.accept("stages_each_us", byStage(requests, percentiles()));
        figures.accept(
                "stages_by_process_us", byStage(requests, groupingBy(Leg::process, TreeMap::new, percentiles())));
    }

    String brief() {
        StringBuilder s = new StringBuilder();
        for (double q : new double[] {0.5, 0.9, 0.99}) s.append(requests.get((int) (requests.size() * q)).stream().mapToLong(Leg::micros).sum()).append('/');
        means(0.4, 0.6).values().forEach(v -> s.append(' ').append(v));
        return s.toString();
    }

    private Map<String, Long> means(double from, double to) {
        List<List<Leg>> band = requests.subList((int) (requests.size() * from), (int) (requests.size() * to));
        return byStage(band, collectingAndThen(averagingLong(Leg::micros), Math::round));
    }

    private static <T> Map<String, T> byStage(List<List<Leg>> requests, Collector<Leg, ?, T> each) {
        return requests.stream().flatMap(List::stream).collect(groupingBy(Leg::stage, LinkedHashMap::new, each));
    }

    /** The p50, p90 and p99, and how many were timed. */
    private static Collector<Leg, ?, List<Long>> percentiles() {
        return collectingAndThen(toList(), legs -> {
            long[] sorted = legs.stream().mapToLong(Leg::micros).sorted().toArray();
            int count = sorted.length;
            return List.of(sorted[count / 2], sorted[(int) (count * 0.9)], sorted[(int) (count * 0.99)], (long) count);
        });
    }
}
