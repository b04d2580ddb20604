package kestrel.fix;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Cancel on disconnect. Funds runs a timer for each account that the session has traded, which the session's client
 * renews while it lasts. The store lists them, so that the next connection renews or stops every one.
 */
final class CancelOnDisconnect {
    private final VenueSession venue;
    private final Logon logon;
    private final MessageStore store;
    private final OrderTable orders;
    private final Set<Long> armed = new HashSet<>();

    CancelOnDisconnect(VenueSession venue, Logon logon, MessageStore store) {
        this.venue = venue;
        this.logon = logon;
        this.store = store;
        orders = store.orders;
    }

    /** Call it as soon as the client is ready, since the timers of the last connection are running out. Those of
     * accounts that the session has given up are stopped. */
    void start() {
        armed.clear();
        Set<Long> accounts = orders.guardedAccounts();
        accounts.addAll(logon.cancelGrace().isZero() ? Set.of() : store.accountsInUse());
        for (long account : accounts) {
            if (isMissing(account) && logon.accounts().contains(account)) {
                arm(account, _ -> {});
            } else {
                venue.then(
                        venue.client().cancelAfter(account, logon.name(), Duration.ZERO),
                        _ -> orders.setGuarded(account, false));
            }
        }
    }

    /** Whether an order of this account must wait for {@link #arm}. */
    boolean isMissing(long account) {
        return !logon.cancelGrace().isZero() && !armed.contains(account);
    }

    /** The sequel gets the reason if funds will run no timer. */
    void arm(long account, Consumer<@Nullable Reason> sequel) {
        orders.setGuarded(account, true);
        venue.then(Answer.of(venue.client().cancelOnDisconnect(account, logon.name(), logon.cancelGrace())), answer -> {
            if (answer.denial() == null) {
                armed.add(account);
            } else {
                orders.setGuarded(account, false);
            }
            sequel.accept(answer.denial());
        });
    }
}
