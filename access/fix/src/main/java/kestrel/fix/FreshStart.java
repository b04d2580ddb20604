package kestrel.fix;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.client.AccountOrders;
import kestrel.client.Report;
import kestrel.fix.wire.Kestrel;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.RecordTable;

/**
 * Starts a session's reports at the present. Its table is first made to agree with the venue's open orders, while the
 * events that arrive meanwhile wait. The orders come a page at a time, each true at a later place in the logs, so a row
 * notes which events it has had. A drop copy's reports start after the last page, so that none of them is missing.
 */
final class FreshStart {
    static final String TOO_MANY =
            "at_capacity: these accounts have too many orders for one session; name fewer in tag " + Kestrel.ACCOUNTS;

    private static final int MAX_WAITING_EVENTS = 1 << 18;
    private static final int FEW_ACCOUNTS = 8;

    /** For the first page, which waits while a shard that is down has requests to answer. */
    private static final Duration PATIENCE = Session.CALL_TIMEOUT.dividedBy(2);

    private final VenueSession venue;
    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final List<AccountOrders> pages = new ArrayList<>();
    private final List<Report> waiting = new ArrayList<>();
    private int listed;
    private boolean done;

    FreshStart(VenueSession venue, SessionContext context, Logon logon, MessageStore store) {
        this.venue = venue;
        this.context = context;
        this.logon = logon;
        this.store = store;
    }

    boolean isDone() {
        return done;
    }

    /** Call it for each event until it is done. */
    void keep(Report event) {
        if (waiting.size() < MAX_WAITING_EVENTS) {
            waiting.add(event.copy());
        }
    }

    void run(Consumer<Report> events, Runnable sequel) {
        List<Long> accounts = (logon.isDropCopy()
                        ? logon.accounts().slices().stream().flatMap(FreshStart::firstAccounts)
                        : store.accountsInUse().stream().filter(logon.accounts()::contains))
                .distinct()
                .limit(FEW_ACCOUNTS + 1)
                .toList();
        CompletableFuture<Void> all = accounts.size() > FEW_ACCOUNTS ? listAll() : listEach(accounts);
        venue.then(all, _ -> finish(events, sequel));
        venue.then(venue.pause(PATIENCE), _ -> {
            if (!done && pages.isEmpty()) {
                context.turnAway("shard_recovering: the accounts' open orders cannot be listed now; log on again");
            }
        });
    }

    private CompletableFuture<Void> listAll() {
        return venue.client().listOrderPages(this::onPage);
    }

    /** The read of one account waits only for the shards where it has orders. It is refused if they are very many. */
    private CompletableFuture<Void> listEach(List<Long> accounts) {
        List<CompletableFuture<AccountOrders>> reads = accounts.stream()
                .map(account -> venue.client().openOrders(account, Request.ALL_PAIRS))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> reads.forEach(read -> onPage(read.join())))
                .exceptionallyCompose(_ -> listAll());
    }

    /** One more than a few, if it has so many. */
    private static Stream<Long> firstAccounts(Accounts.Slice slice) {
        long first = slice.first() + Math.floorMod(slice.residue() - slice.first(), slice.modulus());
        return Stream.iterate(first, slice::contains, account -> account + slice.modulus())
                .limit(FEW_ACCOUNTS + 1);
    }

    private void onPage(AccountOrders page) {
        List<OpenOrder> followed = listed > OrderTable.MAX_ORDERS
                ? List.of()
                : page.rows().stream().filter(this::isFollowed).toList();
        listed += followed.size();
        pages.add(new AccountOrders(page.cursor(), followed));
    }

    private boolean isFollowed(OpenOrder order) {
        long account = order.account();
        return logon.accounts().contains(account)
                && (logon.isDropCopy()
                        ? isFollowedByCopy(order)
                        : store.orders.find(account, order.clientOrderId(), order.pair()) != RecordTable.NONE
                                || store.sent.labelOf(account, order.clientOrderId()) != null);
    }

    private void finish(Consumer<Report> events, Runnable sequel) {
        if (waiting.size() == MAX_WAITING_EVENTS || listed > OrderTable.MAX_ORDERS) {
            context.turnAway(TOO_MANY);
            return;
        }
        store.orders.retain(
                logon.isDropCopy()
                        ? List.of()
                        : pages.stream().flatMap(page -> page.rows().stream()).toList());
        ReportCursor from = venue.client().cursor();
        ReportCursor unreported = new ReportCursor(from.shards());
        for (AccountOrders page : pages) {
            page.rows().forEach(order -> store.orders.putListed(order, positionOf(order, page.cursor())));
            for (int shard = 0; logon.isDropCopy() && shard < from.shards(); shard++) {
                unreported.advance(shard, page.cursor());
            }
        }
        store.startAfresh(logon.accounts(), from, unreported);
        done = true;
        waiting.forEach(events);
        waiting.clear();
        pages.clear();
        sequel.run();
    }

    private long positionOf(OpenOrder order, ReportCursor cursor) {
        return Math.max(
                0, cursor.position(venue.client().markets().pair(order.pair()).shard()));
    }

    /** An order with a label is tracked by its shard. One without may be too, and then its row agrees with that. */
    static boolean isFollowedByCopy(OpenOrder order) {
        return order.state().label().isEmpty() || order.state().filled() > 0;
    }
}
