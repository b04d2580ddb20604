package kestrel.peers;

import java.util.NavigableMap;
import java.util.TreeMap;

/** One system, waiting in one way, at each rate. */
final class Series {
    final Contender contender;
    final boolean spin;
    final NavigableMap<Long, Figures> figures = new TreeMap<>();
    /** Why a rate has no figures. */
    final NavigableMap<Long, String> failures = new TreeMap<>();

    Series(Contender contender, boolean spin) {
        this.contender = contender;
        this.spin = spin;
    }

    String name() {
        return contender + (spin ? ", spinning" : "");
    }

    /** The highest rate tried that was held soundly within a p99, or zero. */
    long highestRate(long p99Micros) {
        return figures.entrySet().stream()
                .filter(entry -> entry.getValue().isSound() && entry.getValue().p99Micros() <= p99Micros)
                .mapToLong(entry -> entry.getKey())
                .max()
                .orElse(0);
    }

    boolean hasFailed() {
        return !failures.isEmpty() || figures.values().stream().anyMatch(each -> each.violations() > 0);
    }
}
