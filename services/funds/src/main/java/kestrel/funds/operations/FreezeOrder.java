package kestrel.funds.operations;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.funds.Waiters;

/**
 * Keeps each account's freezes and unfreezes in the order in which this leader first saw them. Clients retry those that
 * were put off, in any order, so a freeze could otherwise land after the unfreeze that was meant to lift it.
 */
final class FreezeOrder {
    /** Of each key, and of each of the two kinds. */
    private static final int MAX_WAITING = 1024;

    record Asked(long keyTag, long operationId, long account, boolean freezes) {}

    private record Share(long keyTag, boolean freezes) {}

    private final Waiters clock;
    private final Consumer<Asked> decline;
    private final Map<Share, SequencedSet<Asked>> byKey = new HashMap<>();
    /** Each with the time at which it counts as given up, unless it has been tried again. */
    private final Map<Long, SequencedMap<Asked, Long>> byAccount = new HashMap<>();

    FreezeOrder(Waiters clock, Consumer<Asked> decline) {
        this.clock = clock;
        this.decline = decline;
    }

    /** An unfreeze waits for an earlier freeze. A freeze is urgent, and waits for nothing. */
    boolean mustWait(Asked asked) {
        return !asked.freezes
                && before(asked).anyMatch(earlier -> earlier.getKey().freezes && !clock.hasPassed(earlier.getValue()));
    }

    void onPutOff(Asked asked) {
        SequencedSet<Asked> share = shareOf(asked);
        if (!asked.freezes && share.size() >= MAX_WAITING && !share.contains(asked)) {
            overtake(share.getFirst());
        }
        noteIfRoom(asked);
    }

    /** It logs nothing, so it suits a call that is beyond its key's rate. */
    void noteIfRoom(Asked asked) {
        SequencedSet<Asked> share = shareOf(asked);
        if (share.size() < MAX_WAITING || share.contains(asked)) {
            share.addLast(asked);
            byAccount.computeIfAbsent(asked.account, _ -> new LinkedHashMap<>()).put(asked, clock.deadline());
        } else if (asked.freezes) {
            forget(share.getFirst());
            noteIfRoom(asked);
        }
    }

    void onDecided(Asked asked, boolean isDone) {
        if (asked.freezes && isDone) {
            before(asked)
                    .map(Map.Entry::getKey)
                    .filter(earlier -> !earlier.freezes)
                    .toList()
                    .forEach(this::overtake);
        }
        forget(asked);
    }

    private Stream<Map.Entry<Asked, Long>> before(Asked asked) {
        return Objects.requireNonNullElse(byAccount.get(asked.account), Map.<Asked, Long>of()).entrySet().stream()
                .takeWhile(each -> !each.getKey().equals(asked));
    }

    private void overtake(Asked unfreeze) {
        forget(unfreeze);
        decline.accept(unfreeze);
    }

    private void forget(Asked asked) {
        shareOf(asked).remove(asked);
        SequencedMap<Asked, Long> line = byAccount.get(asked.account);
        if (line != null && line.remove(asked) != null && line.isEmpty()) {
            byAccount.remove(asked.account);
        }
    }

    private SequencedSet<Asked> shareOf(Asked asked) {
        return byKey.computeIfAbsent(new Share(asked.keyTag, asked.freezes), _ -> new LinkedHashSet<>());
    }
}
