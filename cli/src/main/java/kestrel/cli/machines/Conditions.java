package kestrel.cli.machines;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.funds.RequestRun;

/**
 * The options of one variant in the state machines' microbenchmark, written as in {@code binary:rate=1500000:run=16}.
 * The defaults are kinder than a loaded cluster is.
 *
 * @param rate orders stay open for a time, so a higher rate means more of them
 * @param run the most requests in one message
 * @param sessions how many the accounts are dealt to, as in a crowd
 * @param uncommitted how many batches could be undone
 * @param isInSnapshot whether a snapshot has just begun in every turn, and so has yet to sweep any row
 * @param storedBytes what each request adds to its session's store, as a FIX request adds 74
 */
record Conditions(
        String api,
        int rate,
        int run,
        int sessions,
        int uncommitted,
        boolean isInSnapshot,
        boolean hasSpareThread,
        int storedBytes) {
    static Conditions parse(String text) {
        List<String> parts = List.of(text.split(":", -1));
        Map<String, Integer> values = new HashMap<>(Map.of(
                "rate",
                300_000,
                "run",
                RequestRun.MAX_REQUESTS,
                "sessions",
                4,
                "uncommitted",
                4,
                "snapshot",
                0,
                "spare",
                0,
                "stored",
                0));
        for (String part : parts.subList(1, parts.size())) {
            String[] sides = part.split("=", -1);
            if (sides.length != 2 || values.replace(sides[0], Integer.parseInt(sides[1])) == null) {
                throw new IllegalArgumentException("a condition is NAME=N, with a name among " + values.keySet());
            }
        }
        return new Conditions(
                parts.getFirst(),
                values.getOrDefault("rate", 0),
                values.getOrDefault("run", 0),
                values.getOrDefault("sessions", 0),
                values.getOrDefault("uncommitted", 0),
                values.getOrDefault("snapshot", 0) != 0,
                values.getOrDefault("spare", 0) != 0,
                values.getOrDefault("stored", 0));
    }
}
