package kestrel.cli.operate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import kestrel.client.BlockingClient;

/** Finds the funds partitions that an operator's command would wait for in vain. */
final class AbsenceCheck {
    /** A restart or a slow election is over by then, and a command should outlast those. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    private AbsenceCheck() {}

    /** It takes half a second if there are any. */
    static List<Integer> awayNow(BlockingClient client) {
        return client.markets().listing().partitions() == 1 ? List.of() : client.absentPartitions();
    }

    /** Those of the suspects that stay away for {@link #PATIENCE}. */
    static List<Integer> stayingAway(BlockingClient client, List<Integer> suspects) {
        List<Integer> away = new ArrayList<>(suspects);
        for (long since = System.nanoTime(); !away.isEmpty() && System.nanoTime() - since < PATIENCE.toNanos(); ) {
            away.retainAll(client.absentPartitions());
        }
        return away;
    }

    static String describe(List<Integer> away) {
        String numbers = away.stream().map(String::valueOf).collect(Collectors.joining(", "));
        return away.size() == 1
                ? "funds partition " + numbers + " is away"
                : "funds partitions " + numbers + " are away";
    }
}
