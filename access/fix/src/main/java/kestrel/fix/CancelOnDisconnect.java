package kestrel.fix;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * Cancel on disconnect. Funds runs a timer for each account that the session has traded, which the session's client
 * renews while it lasts. The store lists them, so that the next connection renews or stops every one.
 *
 * <p>No call ends the session, however long it takes. Those that the key's rate has refused are made again one at a time.
 */
final class CancelOnDisconnect {
    /** How long an order waits for its timer, since no other message is read meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private static final Duration ROOM_RETRY_DELAY = Duration.ofMillis(500);

    private record Waiter(long account, Consumer<@Nullable Reason> sequel) {}

    private final VenueSession venue;
    private final Logon logon;
    private final MessageStore store;
    private final OrderTable orders;
    private final Set<Long> armed = new HashSet<>();
    /** Those with a call open, or due again. */
    private final Set<Long> arming = new HashSet<>();
    /** Of these, the ones that the rate has refused. */
    private final SequencedSet<Long> limited = new LinkedHashSet<>();
    /** And those whose partition has kept an order waiting in vain. */
    private final Set<Long> overdue = new HashSet<>();

    /** Those with orders from before, whose timers have found no room. */
    private final SequencedSet<Long> crowdedOut = new LinkedHashSet<>();

    private boolean seekingRoom;
    private boolean retrying;
    private @Nullable Waiter waiter;

    CancelOnDisconnect(VenueSession venue, Logon logon, MessageStore store) {
        this.venue = venue;
        this.logon = logon;
        this.store = store;
        orders = store.orders;
    }

    /**
     * Call it as soon as the client is ready, since the timers of the last connection are running out. Those of accounts that the
     * session has given up are stopped.
     */
    void start() {
        armed.clear();
        arming.clear();
        limited.clear();
        crowdedOut.clear();
        seekingRoom = false;
        retrying = false;
        Set<Long> accounts = orders.guardedAccounts();
        accounts.addAll(logon.cancelGrace().isZero() ? Set.of() : store.accountsInUse());
        for (long account : accounts) {
            if (isMissing(account) && logon.accounts().contains(account)) {
                begin(account);
            } else {
                venue.persist(
                        () -> venue.client().cancelAfter(account, logon.name(), Duration.ZERO),
                        _ -> orders.setGuarded(account, false));
            }
        }
    }

    /** Whether an order of this account must wait for {@link #arm}. */
    boolean isMissing(long account) {
        return !logon.cancelGrace().isZero() && !armed.contains(account);
    }

    /** For one order at a time. The sequel gets the reason if no timer is running by then. */
    void arm(long account, Consumer<@Nullable Reason> sequel) {
        Listing listing = venue.client().markets().listing();
        if (overdue.stream().anyMatch(other -> listing.partitionOf(other) == listing.partitionOf(account))) {
            sequel.accept(Reason.SHARD_RECOVERING);
            return;
        }
        Waiter mine = new Waiter(account, sequel);
        waiter = mine;
        if (!arming.contains(account)) {
            begin(account);
        }
        venue.then(venue.pause(PATIENCE), _ -> {
            if (mine.equals(waiter) && limited.contains(account)) {
                release(account, Reason.RATE_LIMITED);
            } else if (mine.equals(waiter) && listing.partitions() > 1) {
                overdue.add(account);
                release(account, Reason.SHARD_RECOVERING);
            }
        });
    }

    private void begin(long account) {
        arming.add(account);
        orders.setGuarded(account, true);
        call(account, this::retryNext);
    }

    private void call(long account, Runnable sequel) {
        venue.persist(
                () -> Answer.of(venue.client().cancelOnDisconnect(account, logon.name(), logon.cancelGrace())),
                answer -> {
                    onAnswer(account, answer.denial());
                    sequel.run();
                });
    }

    private void onAnswer(long account, @Nullable Reason denial) {
        overdue.remove(account);
        if (denial == Reason.RATE_LIMITED) {
            limited.add(account);
            return;
        }
        arming.remove(account);
        limited.remove(account);
        if (denial == null) {
            armed.add(account);
            crowdedOut.remove(account);
        } else {
            orders.setGuarded(account, false);
            if ((waiter == null || waiter.account != account) && !crowdedOut.contains(account)) {
                store.send(StatusMessages.news("no_timer", "account=" + account + " reason=" + Words.of(denial)));
                if (denial == Reason.AT_CAPACITY) {
                    crowdedOut.add(account);
                    seekRoom();
                }
            }
        }
        release(account, denial);
    }

    /** One at a time, since each try counts toward the key's rate. */
    private void seekRoom() {
        if (seekingRoom || crowdedOut.isEmpty()) {
            return;
        }
        seekingRoom = true;
        venue.then(venue.pause(ROOM_RETRY_DELAY), _ -> {
            seekingRoom = false;
            if (!crowdedOut.isEmpty()) {
                long account = crowdedOut.getFirst();
                crowdedOut.addLast(account);
                if (!arming.contains(account)) {
                    begin(account);
                }
                seekRoom();
            }
        });
    }

    private void retryNext() {
        if (retrying || limited.isEmpty()) {
            return;
        }
        retrying = true;
        long account = waiter != null && limited.contains(waiter.account) ? waiter.account : limited.getFirst();
        call(
                account,
                () -> venue.then(venue.pause(limited.contains(account) ? RETRY_DELAY : Duration.ZERO), _ -> {
                    retrying = false;
                    retryNext();
                }));
    }

    private void release(long account, @Nullable Reason denial) {
        Waiter waiting = waiter;
        if (waiting != null && waiting.account == account) {
            waiter = null;
            waiting.sequel.accept(denial);
        }
    }
}
