package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.TextIds;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/**
 * Drives a FIX session's {@link MassCancel}s to their end, retrying the parts that were refused. It also says for which
 * accounts one is still under way, since that could cancel an order which the client sent after it.
 */
final class MassCancels {
    private static final int MAX_ACCOUNTS = 1 << 14;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final OrderEntry entry;
    private final VenueSession venue;
    private final Logon logon;
    private final MessageStore store;
    private final Set<MassCancel> open = new LinkedHashSet<>();
    /** Accounts whose orders have waited in vain for one, until it is answered for them. */
    private final Set<Long> overdue = new HashSet<>();

    private final Request part = new Request();

    MassCancels(OrderEntry entry, VenueSession venue, Logon logon, MessageStore store) {
        this.entry = entry;
        this.venue = venue;
        this.logon = logon;
        this.store = store;
    }

    boolean threaten(long account) {
        return !open.isEmpty() && open.stream().anyMatch(mass -> mass.threatens(account));
    }

    void onWaitedInVain(long account) {
        overdue.add(account);
    }

    /** Whether the account's partition is keeping one unanswered, so that another order need not wait to learn that. */
    boolean isOverdueFor(long account) {
        Listing listing = venue.client().markets().listing();
        return overdue.stream().anyMatch(other -> listing.partitionOf(other) == listing.partitionOf(account));
    }

    void start(Ticket ticket, int pair) {
        Set<Long> accounts = ticket.account != 0 ? Set.of(ticket.account) : scope(ticket, pair);
        store.scopes.put(ticket.seq, accounts);
        MassCancel mass = new MassCancel(pair, accounts, ticket.possDup && ticket.account == 0);
        ticket.mass = mass;
        open.add(mass);
        accounts.forEach(account -> entry.offer(ticket, ticket.mark(part.massCancel(account, ticket.id, pair))));
        if (accounts.isEmpty()) {
            conclude(ticket, mass);
        }
    }

    void onAnswer(Ticket ticket, MassCancel mass, long account, @Nullable Reason denial) {
        mass.onAnswer(account, denial);
        if (ticket.possResend && denial == Reason.DUPLICATE_ID) {
            mass.spare(account);
        }
        if (!mass.isWaiting()) {
            conclude(ticket, mass);
        }
        overdue.removeIf(other -> !threaten(other));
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
        long id = mass.isRenamed(account) ? TextIds.of(ticket.origin + "\1" + ticket.clOrdId) : ticket.id;
        part.massCancel(account, id, mass.pair).withOnce().withLabel(ticket.clOrdId);
        entry.offerAsItIs(ticket, part);
    }
}
