package kestrel.bench.door;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;

/**
 * Over FIX, the {@code too_late} of a request that must be resent after a Logon may follow later reports. This puts it back in its
 * place for the checker, by holding its account's events on its pair until it has come. No other event is moved.
 */
final class LateRejects {
    private record Line(long account, int pair) {}

    private record Held(Set<Long> awaited, List<Report> events) {}

    private final Consumer<Report> listener;
    private final Map<Line, Held> lines = new HashMap<>();

    LateRejects(Consumer<Report> listener) {
        this.listener = listener;
    }

    /** For a cancel or replace that had no answer at a Logon. */
    void await(Request change) {
        lines.computeIfAbsent(new Line(change.account, change.pair), _ -> new Held(new HashSet<>(), new ArrayList<>()))
                .awaited
                .add(change.clientOrderId);
    }

    void tell(Report report) {
        Held held = lines.isEmpty() ? null : lines.get(new Line(report.account, report.pair));
        if (held == null) {
            listener.accept(report);
            return;
        }
        boolean endsWait = report.event != Event.ACCEPTED && held.awaited.remove(report.clientOrderId);
        if (report.pairSeq == 0) {
            listener.accept(report);
        } else {
            int at = held.events.size();
            while (endsWait
                    && report.outcome == Outcome.TOO_LATE
                    && at > 0
                    && held.events.get(at - 1).pairSeq > report.pairSeq) {
                at--;
            }
            held.events.add(at, report.copy());
        }
        if (held.awaited.isEmpty()) {
            lines.remove(new Line(report.account, report.pair));
            held.events.forEach(listener);
        }
    }
}
