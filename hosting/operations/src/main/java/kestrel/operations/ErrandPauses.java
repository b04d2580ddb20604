package kestrel.operations;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The pauses between the rounds of {@link ArchiveMaintenance}. A backup that has failed is soon tried again, since orders may be
 * refused until one lets the archive shrink. The pauses then double, so that a lasting failure costs no more than the usual rounds.
 */
final class ErrandPauses {
    static final Duration SHORTEST = Duration.ofSeconds(1);

    private final Duration usual;
    private Duration afterFailure = SHORTEST;

    ErrandPauses(Duration usual) {
        this.usual = usual;
    }

    Duration after(boolean succeeded) {
        if (succeeded) {
            afterFailure = SHORTEST;
            return usual;
        }
        Duration pause = Collections.min(List.of(afterFailure, usual));
        afterFailure = pause.multipliedBy(2);
        return pause;
    }
}
