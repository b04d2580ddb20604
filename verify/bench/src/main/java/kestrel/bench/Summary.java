package kestrel.bench;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import kestrel.bench.Timeline.Backlog;
import kestrel.bench.Timeline.Spell;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a run of traffic measured, as text or as one line of JSON. Each sending thread fills its own, and {@link #add}
 * merges them. Every latency runs from the intended send time.
 */
public final class Summary {
    private static final int LISTED_SPELLS = 40;

    /** Requests, each counted once however often it was retried. */
    public long sent;
    /** Requests that were accepted or rejected. */
    public long answered;
    /** Refusals, of which one request may get several. */
    public long refused;

    public long rejected;
    public long trades;
    public long violations;
    public long longestGapNanos;
    /** The time over which {@link #answered} was counted. */
    public long elapsedNanos;

    public final Timeline timeline = new Timeline();

    private final Map<String, Latency> latencies = new LinkedHashMap<>();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final Latency ack = latency("ack");
    private final Latency result = latency("result");
    private final Latency cancelAck = latency("cancel_ack");
    private final Latency cancelResult = latency("cancel_result");

    /** Counts a request as answered. */
    public void accepted(boolean cancel, long waitedNanos) {
        answered++;
        ack.record(waitedNanos);
        if (cancel) {
            cancelAck.record(waitedNanos);
        }
    }

    /** Counts a request as answered. */
    public void rejected() {
        answered++;
        rejected++;
    }

    /** Records a request's first matching event. */
    public void result(boolean cancel, long waitedNanos) {
        result.record(waitedNanos);
        if (cancel) {
            cancelResult.record(waitedNanos);
        }
    }

    /** The distribution reported as {@code name_us}, made on first use. */
    public Latency latency(String name) {
        return latencies.computeIfAbsent(name, _ -> new Latency());
    }

    /** Reports one phase's distribution as {@code result_us}, and the whole run's as {@code result_all_us}. Call it last. */
    public void reportAsResult(String phase) {
        latencies.put("result_all", result);
        latencies.put("result", latency(phase));
    }

    /** Adds a number or word of the run's own, under its JSON name. */
    public void figure(String name, Object value) {
        figures.put(name, value);
    }

    boolean hasFigure(String name) {
        return figures.containsKey(name);
    }

    /** Merges the summary of traffic that ran at the same time. */
    public void add(Summary other) {
        sent += other.sent;
        answered += other.answered;
        refused += other.refused;
        rejected += other.rejected;
        trades += other.trades;
        violations += other.violations;
        longestGapNanos = Math.max(longestGapNanos, other.longestGapNanos);
        elapsedNanos = Math.max(elapsedNanos, other.elapsedNanos);
        other.latencies.forEach((name, latency) -> latency(name).add(latency));
        figures.putAll(other.figures);
        timeline.add(other.timeline);
    }

    /** For {@link #add(Decoder)} on another machine. The figures must be numbers. */
    public void write(Encoder out) {
        LongStream.of(sent, answered, refused, rejected, trades, violations, longestGapNanos, elapsedNanos)
                .forEach(out::varint);
        timeline.write(out);
        out.list(latencies.entrySet(), (entry, to) -> entry.getValue().write(to.text(entry.getKey())));
        out.list(
                figures.entrySet(),
                (entry, to) -> to.text(entry.getKey())
                        .flag(entry.getValue() instanceof Long)
                        .text(entry.getValue().toString()));
    }

    /** Merges another machine's summary. Of its figures, counts add up, and of times the longest stays. */
    public void add(Decoder in) {
        Summary other = new Summary();
        other.sent = in.varint();
        other.answered = in.varint();
        other.refused = in.varint();
        other.rejected = in.varint();
        other.trades = in.varint();
        other.violations = in.varint();
        other.longestGapNanos = in.varint();
        other.elapsedNanos = in.varint();
        add(other);
        timeline.add(in);
        for (int left = in.count(); left > 0; left--) {
            latency(in.text()).add(in);
        }
        for (int left = in.count(); left > 0; left--) {
            String name = in.text();
            if (in.flag()) {
                figures.merge(name, Long.valueOf(in.text()), (one, two) -> (Long) one + (Long) two);
            } else {
                figures.merge(name, Double.valueOf(in.text()), (one, two) -> Math.max((Double) one, (Double) two));
            }
        }
    }

    /** Requests answered in a second. */
    public long rate() {
        return elapsedNanos == 0 ? 0 : Math.round(answered * 1e9 / elapsedNanos);
    }

    public String json() {
        Map<String, Object> fields = counts();
        latencies.forEach((name, latency) -> fields.put(name + "_us", latency.fields()));
        fields.putAll(figures);
        fields.put("slow_spells", longestSpells());
        fields.put("backlogs", longestBacklogs());
        fields.put("results_by_second", timeline.resultsBySecond());
        fields.put("p50_us_by_second", timeline.microsBySecond(0.5));
        fields.put("p99_us_by_second", timeline.microsBySecond(0.99));
        fields.put("max_us_by_second", timeline.microsBySecond(1));
        return JsonMapper.shared().writeValueAsString(fields);
    }

    /** Lines for people, each ending in a line break. */
    public String text() {
        StringBuilder text = new StringBuilder();
        Map<String, Object> fields = counts();
        fields.putAll(figures);
        // A seed is for copying, so its digits are not grouped.
        fields.computeIfPresent("seed", (_, seed) -> seed.toString());
        fields.forEach((name, value) -> text.append(row(name.replace('_', ' '), value)));
        text.append('\n').append(row("latency in us", "p50", "p99", "p99.9", "max", "count"));
        latencies.forEach((name, latency) -> {
            if (latency.count() > 0) {
                text.append(
                        row(name.replace('_', ' '), latency.fields().values().toArray()));
            }
        });
        return text.toString();
    }

    private Map<String, Object> counts() {
        Map<String, Object> counts = new LinkedHashMap<>();
        counts.put("sent", sent);
        counts.put("rate", rate());
        counts.put("refused", refused);
        counts.put("rejected", rejected);
        counts.put("trades", trades);
        counts.put("violations", violations);
        counts.put("longest_gap_ms", Math.round(longestGapNanos / 1e5) / 10.0);
        counts.put(
                "longest_slow_ms",
                timeline.spells().stream().mapToLong(Spell::millis).max().orElse(0));
        counts.put(
                "longest_backlog_ms",
                timeline.backlogs().stream().mapToLong(Backlog::millis).max().orElse(0));
        counts.put("seconds", Math.round(elapsedNanos / 1e7) / 100.0);
        return counts;
    }

    private List<Map<String, Long>> longestSpells() {
        return timeline.spells().stream()
                .sorted(Comparator.comparingLong(spell -> -spell.millis() - spell.slowestMillis()))
                .limit(LISTED_SPELLS)
                .sorted(Comparator.comparingLong(Spell::fromMillis))
                .<Map<String, Long>>map(spell -> new TreeMap<>(Map.of(
                        "at_ms", spell.fromMillis(),
                        "for_ms", spell.millis(),
                        "refused", spell.refusals(),
                        "slowest_ms", spell.slowestMillis())))
                .toList();
    }

    private List<Map<String, Long>> longestBacklogs() {
        return timeline.backlogs().stream()
                .sorted(Comparator.comparingLong(backlog -> -backlog.millis()))
                .limit(LISTED_SPELLS)
                .sorted(Comparator.comparingLong(Backlog::fromMillis))
                .<Map<String, Long>>map(backlog -> new TreeMap<>(Map.of(
                        "at_ms", backlog.fromMillis(),
                        "for_ms", backlog.millis(),
                        "most_waiting", backlog.mostWaiting())))
                .toList();
    }

    private static String row(String label, Object... cells) {
        StringBuilder row = new StringBuilder(String.format(Locale.ROOT, "%-22s", label));
        for (Object cell : cells) {
            Object shown = cell instanceof Long number ? String.format(Locale.ROOT, "%,d", number) : cell;
            row.append(String.format(Locale.ROOT, " %12s", shown));
        }
        return row.append('\n').toString();
    }
}
