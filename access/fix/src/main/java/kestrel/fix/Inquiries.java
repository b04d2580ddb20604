package kestrel.fix;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/**
 * Asks funds for the status of orders that a FIX session's own table does not have. It queues the questions and keeps
 * few open at once, since each is retried for as long as funds refuses it.
 */
final class Inquiries {
    private static final int MAX_OPEN = 64;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Inquiry(long account, long id, CompletableFuture<@Nullable Fate> fate) {}

    private final VenueSession venue;
    private final ArrayDeque<Inquiry> waiting = new ArrayDeque<>();
    private int open;

    Inquiries(VenueSession venue) {
        this.venue = venue;
    }

    /** The sequel runs in a later turn, and gets null if funds cannot say in time. */
    void ask(long account, long id, Consumer<@Nullable Fate> sequel) {
        Inquiry inquiry = new Inquiry(account, id, new CompletableFuture<>());
        waiting.add(inquiry);
        venue.then(inquiry.fate, sequel);
        venue.then(venue.pause(PATIENCE), _ -> {
            inquiry.fate.complete(null);
            askNext();
        });
        askNext();
    }

    private void askNext() {
        while (!waiting.isEmpty() && (open < MAX_OPEN || waiting.element().fate.isDone())) {
            Inquiry next = waiting.remove();
            if (!next.fate.isDone()) {
                open++;
                venue.then(Answer.ofRead(venue.client().fateOfRepeat(next.account, next.id)), answer -> {
                    open--;
                    next.fate.complete(fateIn(answer));
                    askNext();
                });
            }
        }
    }

    private static @Nullable Fate fateIn(Answer<Fate> answer) {
        Fate fate = answer.denial() == Reason.FORBIDDEN ? Fate.UNKNOWN : answer.value();
        return fate == null || fate.state() == Fate.State.ACCEPTED ? null : fate;
    }
}
