package kestrel.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation and keeps the first few of each promise. Any thread may report. */
public final class Violations {
    static final int EXAMPLES_PER_PROMISE = 3;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<Violation> examples = new ArrayList<>();
    private long count;

    public synchronized void add(Promise promise, String message) {
        count++;
        if (counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
            examples.add(new Violation(promise, message));
        }
    }

    /** Adds all that another checker has found. */
    synchronized void addAll(Verdict other) {
        other.examples().forEach(example -> add(example.promise(), example.message()));
        other.counts().forEach((promise, all) -> {
            long unnamed = all
                    - other.examples().stream()
                            .filter(example -> example.promise() == promise)
                            .count();
            count += unnamed;
            counts.merge(promise, unnamed, Long::sum);
        });
    }

    synchronized long count() {
        return count;
    }

    synchronized Verdict verdict(long requests, long trades, long reads, long inconclusive) {
        Map<Promise, Long> copy = Collections.unmodifiableMap(new EnumMap<>(counts));
        return new Verdict(copy, List.copyOf(examples), requests, trades, reads, inconclusive);
    }
}
