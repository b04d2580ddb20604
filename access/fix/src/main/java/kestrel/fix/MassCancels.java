package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/** Sees a session's mass cancels through, and says which accounts' later orders they could still take. */
final class MassCancels {
    private static final int MAX_ACCOUNTS = 1 << 14;
    private static final long ASKING_NANOS = 2_000_000_000L;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final OrderEntry entry;
    private final VenueSession venue;
    private final Logon logon;
    private final MessageStore store;
    private final Set<MassCancel> open = new LinkedHashSet<>();
    private final Request part = new Request();
    private final SessionContext context;
    /** For each account, how many copies wait for funds' word on their first. */
    private final Map<Long, Integer> asking = new HashMap<>();

    private long askingSinceNanos;

    MassCancels(OrderEntry entry, VenueSession venue, SessionContext context, Logon logon, MessageStore store) {
        this.context = context;
        this.entry = entry;
        this.venue = venue;
        this.logon = logon;
        this.store = store;
    }

    /** The same for every copy of the message, and for no other. */
    static long venueIdOf(Logon logon, Ticket ticket) {
        return Ids.of(logon.name() + "\1" + ticket.seq + "\1" + ticket.clOrdId);
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    /** Nothing may overtake a copy that has yet to leave. But a partition that is away must not keep the session from being read. */
    boolean holdsInput() {
        return !asking.isEmpty() && context.nanos() - askingSinceNanos < ASKING_NANOS;
    }

    /** Whether a request of the account would overtake a copy, which it can only once {@link #holdsInput} has given up. */
    boolean isAsking(long account) {
        return !asking.isEmpty() && asking.containsKey(account);
    }

    boolean threaten(long account) {
        return !open.isEmpty() && open.stream().anyMatch(mass -> mass.threatens(account));
    }

    void start(Ticket ticket, int pair, RequestOptions options) {
        Set<Long> accounts = ticket.account != 0 ? Set.of(ticket.account) : scope(ticket, pair);
        store.scopes.put(ticket.seq, accounts);
        store.noteOrder(ticket.seq);
        MassCancel mass = new MassCancel(pair, accounts, ticket.possDup && ticket.account == 0);
        ticket.mass = mass;
        open.add(mass);
        for (long account : accounts) {
            Runnable offer = () -> entry.offer(
                    ticket, part.massCancel(account, ticket.id, pair).with(options));
            if (ticket.possDup && venue.writeAhead.isApartFromTape(account)) {
                unlessItWentUnrecorded(ticket, account, offer);
            } else {
                offer.run();
            }
        }
        if (accounts.isEmpty()) {
            conclude(ticket, mass);
        }
    }

    void onAnswer(Ticket ticket, MassCancel mass, long account, @Nullable Reason denial) {
        mass.onAnswer(account, denial);
        if (!mass.isWaiting()) {
            conclude(ticket, mass);
        }
    }

    /** The first copy may have acted under the venue's id, which funds cannot tell from this one's. */
    private void unlessItWentUnrecorded(Ticket copy, long account, Runnable offer) {
        entry.keepUndecided(copy);
        askingSinceNanos = asking.isEmpty() ? context.nanos() : askingSinceNanos;
        asking.merge(account, 1, Integer::sum);
        venue.persist(() -> Answer.of(venue.client().fateOfRepeat(account, venueIdOf(logon, copy))), answer -> {
            asking.computeIfPresent(account, (_, count) -> count == 1 ? null : count - 1);
            Fate first = answer.value();
            if (first != null && first.action() == Action.MASS_CANCEL && first.state() != Fate.State.REJECTED) {
                entry.onDecided(copy, account, null);
            } else {
                offer.run();
            }
        });
    }

    private Set<Long> scope(Ticket ticket, int pair) {
        Set<Long> first = store.scopes.find(ticket.seq);
        if (first != null) {
            return first;
        }
        Set<Long> accounts = store.accountsInUse();
        if (accounts.size() > MAX_ACCOUNTS) {
            throw new Denied(Reason.TOO_MANY_ORDERS);
        }
        if (accounts.isEmpty() && UnlistedPair.isCode(pair)) {
            // Only funds can judge the pair, and it needs a request for that.
            accounts = Set.of(Math.max(1, logon.accounts().slices().getFirst().first()));
        }
        return accounts;
    }

    private void conclude(Ticket ticket, MassCancel mass) {
        Reason denial = mass.denial();
        Set<Long> again = mass.stale || denial != null ? Set.of() : mass.nextTry();
        if (!again.isEmpty()) {
            venue.then(venue.pause(RETRY_DELAY), _ -> again.forEach(account -> retry(ticket, mass, account)));
            return;
        }
        open.remove(mass);
        if (mass.stale) {
            entry.rejectStale(ticket);
        } else if (denial != null) {
            entry.deny(ticket, denial);
        } else {
            store.send(Rejects.massReport(ticket, ticket.massType).put(FIX44Tags.Text, mass.shortfall()));
            entry.finish(ticket, true);
        }
    }

    /** It has begun in time, so its ValidUntilTime no longer counts. */
    private void retry(Ticket ticket, MassCancel mass, long account) {
        long id = mass.isRenamed(account) ? venueIdOf(logon, ticket) : ticket.id;
        part.massCancel(account, id, mass.pair)
                .with(RequestOptions.NONE.withOnce().withLabel(ticket.clOrdId));
        entry.offerAsItIs(ticket, part);
    }
}
