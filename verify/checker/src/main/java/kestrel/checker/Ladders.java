package kestrel.checker;

import java.util.ArrayList;
import java.util.List;
import kestrel.checker.accounts.Effect;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The checker's model of all makers' quotes on one pair's book. As a level leaves the book, this queues the report that
 * the venue owes, and releases its lock.
 */
final class Ladders {
    /** A level that has left the book, under the id of the quote that made it. */
    record Ended(long id, Level level) {}

    private final Pair pair;
    private final Book book;
    private final Workspace workspace;
    private final Reports reports;
    private final Long2ObjectHashMap<Ladder> byAccount;

    Ladders(Pair pair, Book book, Workspace workspace, Reports reports, Lineage lineage) {
        byAccount = lineage.ladders;
        this.pair = pair;
        this.book = book;
        this.workspace = workspace;
        this.reports = reports;
    }

    Ladder of(long account) {
        return byAccount.computeIfAbsent(account, (long _) -> new Ladder());
    }

    boolean hasLevels(long account) {
        return !of(account).orders.isEmpty();
    }

    Level levelOf(int order) {
        return new Level(book.side(order), book.price(order), book.open(order));
    }

    long lockOf(Level level) {
        return Money.lock(pair, level.side(), level.price(), level.quantity());
    }

    /** What the levels of one side have locked. */
    long held(long account, Side side) {
        long units = 0;
        for (int order : of(account).orders) {
            units += book.side(order) == side ? lockOf(levelOf(order)) : 0;
        }
        return units;
    }

    Ended remove(int order) {
        Ended ended = new Ended(book.id(order), levelOf(order));
        of(book.account(order)).orders.remove(Integer.valueOf(order));
        book.remove(order);
        return ended;
    }

    /** Removes a level that a listing has, and returns whether it was open. */
    boolean crossOff(long account, long id, Level level) {
        return of(account).orders.stream()
                .filter(order -> book.id(order) == id && levelOf(order).equals(level))
                .findFirst()
                .map(this::remove)
                .isPresent();
    }

    List<Ended> removeAll(long account) {
        return new ArrayList<>(of(account).orders).stream().map(this::remove).toList();
    }

    /** Expects each to be reported as cancelled, and frees their money, which may have happened as early as a tick. */
    void cancel(Request cause, List<Ended> levels, long possibleTick) {
        end(cause, levels, Outcome.CANCELLED, possibleTick);
    }

    void end(Request cause, List<Ended> levels, Outcome outcome, long possibleTick) {
        levels.forEach(ended -> expectDone(cause, ended, outcome));
        for (Side side : Side.values()) {
            Effect release = workspace.effect.reset(cause.account, possibleTick, cause.resultTick, cause.resultTick);
            release.on(pair, cause.pairSeq, side);
            for (Ended ended : levels) {
                release.released += ended.level.side() == side ? lockOf(ended.level) : 0;
            }
            workspace.emit(release);
        }
    }

    void expectDone(Request cause, Ended ended, Outcome outcome) {
        Event done = event(Event.Kind.DONE, cause, ended.id).ofLevel(ended.level.side(), ended.level.price());
        done.outcome = outcome;
        reports.expected(done);
    }

    void expectResting(Request cause, int order) {
        reports.expected(event(Event.Kind.RESTING, cause, book.id(order))
                .ofLevel(book.side(order), book.price(order))
                .terms(book.side(order), book.price(order), book.open(order)));
    }

    /** An event of the whole ladder. */
    void expect(Event.Kind kind, Request cause) {
        reports.expected(event(kind, cause, cause.id));
    }

    private Event event(Event.Kind kind, Request cause, long id) {
        return workspace.events.take().reset(kind, cause.account, id, cause.pairSeq, cause.sentTick);
    }
}
