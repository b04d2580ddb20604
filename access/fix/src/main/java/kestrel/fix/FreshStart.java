package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.client.AccountOrders;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.fix.wire.Kestrel;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * Starts a FIX session's reports at the present, when it has no cursor to resume from. A temporary client (the
 * <em>scout</em>) notes a place in the logs and lists the open orders, without disturbing a connection that may still
 * have the session. The events then go on from no later than any page of that list, and each order's row notes which of
 * them it has had. A drop copy's reports start after the last page, so that none of them is missing.
 */
final class FreshStart {
    static final String TOO_MANY =
            "at_capacity: these accounts have too many orders for one session; name fewer in tag " + Kestrel.ACCOUNTS;

    private static final String NOT_NOW =
            "shard_recovering: the accounts' open orders cannot be listed now; log on again";

    /** A listing that has brought no page for this long may be waiting for a shard that is down. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private static final int MAX_PAUSES = 5;

    /** A client that is not ready by then may need the very room that is being kept for it. */
    private static final Duration HAND_OVER = Duration.ofMillis(500);

    /** A scout's calls tell of its failure, and a placeholder's does not matter. */
    private static final ReportListener DEAF = new ReportListener() {
        @Override
        public void onReport(Report report) {}

        @Override
        public void onFailure(ClientException failure) {}
    };

    private final SessionContext context;
    private final ApiThread thread;
    private final Logon logon;
    private @Nullable Client scout;
    /** A scout that is done. It stays subscribed, so that no other Logon takes its room while the session is taken over. */
    private @Nullable Client placeholder;
    /** What {@link #prepare} has found, until it is applied. */
    private @Nullable Found found;

    private record Found(
            ReportCursor present, List<AccountOrders> pages, Map<QuotedPairs.Key, Set<QuotedPairs.Level>> ladders) {}

    FreshStart(SessionContext context, ApiThread thread, Logon logon) {
        this.context = context;
        this.thread = thread;
        this.logon = logon;
    }

    /** Whether the Logon cannot go on from the store's cursor. A trading session has no orders in accounts that it adds. */
    boolean isNeeded(MessageStore store, long history) {
        return store.cursor.get() == null
                || store.history() != history
                || (logon.reset() && store.tableState() == TableState.LEDGER_AWAY)
                || (logon.isDropCopy() && !store.accounts().hasSameMembers(logon.accounts()));
    }

    /** Changes nothing, and may refuse the Logon in place of the sequel. What it finds for a drop copy holds for any store. */
    void prepare(MessageStore store, Runnable sequel) {
        if (found != null) {
            sequel.run();
            return;
        }
        List<Long> accounts = (logon.isDropCopy()
                        ? logon.accounts().slices().stream()
                                .flatMap(slice -> slice.members()
                                        .limit(OrderListing.FEW_ACCOUNTS + 1)
                                        .boxed())
                        : store.accountsEverInUse().stream()
                                .filter(account -> store.cursor.get() != null
                                        && logon.accounts().contains(account)))
                .distinct()
                .limit(OrderListing.FEW_ACCOUNTS + 1)
                .toList();
        if (accounts.isEmpty()) {
            found = new Found(new ReportCursor(context.markets().listing().shards()), List.of(), Map.of());
            sequel.run();
            return;
        }
        sendScout(client -> new Search(client, store, sequel).start(accounts));
    }

    /** Changes nothing, and runs the sequel once a gateway has had room to follow the Logon's accounts. */
    void findRoom(Runnable sequel) {
        sendScout(_ -> {
            keepRoom();
            sequel.run();
        });
    }

    /** For a client that has just been made, and subscribes to the Logon's accounts. */
    void handRoomTo(Client successor) {
        Client held = placeholder;
        if (held != null) {
            context.then(successor.whenReady().handle((_, _) -> held), Client::endSession);
            context.after(HAND_OVER, held::endSession);
        }
    }

    /** See {@link Client#crowding}. */
    @Nullable
    String crowding() {
        return scout == null ? null : scout.crowding();
    }

    private void sendScout(Consumer<Client> whenReady) {
        ClientOptions options = thread.clientOptions(logon.login()).accounts(logon.accounts());
        Client client = thread.connect(options.callTimeout(Session.CALL_TIMEOUT), DEAF);
        scout = client;
        handRoomTo(client);
        context.then(client.whenReady(), _ -> whenReady.accept(client));
    }

    private void keepRoom() {
        if (placeholder != null) {
            placeholder.endSession();
        }
        placeholder = scout;
        scout = null;
    }

    /** Gives the store its table, and the cursor to go on from. */
    void apply(MessageStore store) {
        Found start = requireNonNull(found);
        found = null;
        int shards = start.present.shards();
        ReportCursor last = store.cursor.get();
        ReportCursor from = new ReportCursor(shards).inHistory(store.history());
        ReportCursor unreported = last == null ? new ReportCursor(shards) : last.copy();
        for (int shard = 0; shard < shards; shard++) {
            ReportCursor earliest = start.present;
            for (AccountOrders page : start.pages) {
                earliest = page.cursor().position(shard) < earliest.position(shard) ? page.cursor() : earliest;
                if (logon.isDropCopy()) {
                    unreported.advance(shard, page.cursor());
                }
            }
            from.advance(shard, earliest);
        }
        // Reversals and status messages go on from where they were, as the ledger has them all, unless it could not be
        // reached.
        int lane = from.transferLane();
        boolean goesOn = last != null
                && last.position(lane) != ReportCursor.UNSET
                && store.tableState() != TableState.LEDGER_AWAY;
        from.advance(lane, last != null && goesOn ? last : start.present);

        List<OpenOrder> open =
                start.pages.stream().flatMap(page -> page.rows().stream()).toList();
        boolean keepsOthers = last != null && !logon.isDropCopy();
        store.orders.retain(
                logon.isDropCopy() ? List.of() : open,
                account -> keepsOthers && !logon.accounts().contains(account));
        for (AccountOrders page : start.pages) {
            page.rows().forEach(order -> store.orders.putListed(order, positionOf(order, page.cursor())));
        }
        store.quoted.doubt(_ -> true);
        store.quoted.onListed(start.ladders, logon.accounts());
        store.startAfresh(logon.accounts(), from, unreported);
    }

    void stop() {
        Stream.of(scout, placeholder).filter(Objects::nonNull).forEach(Client::endSession);
        scout = null;
        placeholder = null;
    }

    /** An order with a label is tracked by its shard. One without may be too, and then its row agrees with that. */
    static boolean isFollowedByCopy(OpenOrder order) {
        return order.state().label().isEmpty() || order.state().filled() > 0;
    }

    private long positionOf(OpenOrder order, ReportCursor cursor) {
        return Math.max(0, cursor.position(context.markets().pair(order.pair()).shard()));
    }

    private final class Search {
        private final Client client;
        private final MessageStore store;
        private final Runnable sequel;
        private final ReportCursor present;
        private OrderListing listing;

        Search(Client client, MessageStore store, Runnable sequel) {
            this.client = client;
            this.store = store;
            this.sequel = sequel;
            present = client.cursor();
            listing = new OrderListing(client, store.quoted, this::isFollowed);
        }

        void start(List<Long> accounts) {
            await(listing.upToDate(accounts));
            watch(0, 0, false);
        }

        private void await(CompletableFuture<Void> call) {
            OrderListing awaited = listing;
            context.then(call.handle((_, failure) -> failure == null), succeeded -> {
                if (client.failure() != null && client.equals(scout)) {
                    context.onFailure(client.failure());
                } else if (succeeded && awaited.equals(listing) && client.equals(scout)) {
                    finish();
                }
            });
        }

        /** A trading session cannot do with a listing that is behind, which would lack the orders that it has on their way. */
        private void watch(int pagesBefore, int pauses, boolean atOnce) {
            context.after(PAUSE, () -> {
                if (!client.equals(scout)) {
                    return;
                }
                if (listing.pages.size() > pagesBefore) {
                    watch(listing.pages.size(), pauses, atOnce);
                } else if (pauses + 1 == MAX_PAUSES) {
                    context.turnAway(NOT_NOW);
                } else if (logon.isDropCopy() && !atOnce) {
                    listing.abandon();
                    listing = new OrderListing(client, store.quoted, this::isFollowed);
                    await(listing.atOnce(logon.accounts()));
                    watch(0, pauses + 1, true);
                } else {
                    watch(pagesBefore, pauses + 1, atOnce);
                }
            });
        }

        private void finish() {
            if (listing.isTooLong()) {
                context.turnAway(TOO_MANY);
                return;
            }
            context.learn(client.markets());
            found = new Found(present, listing.pages, listing.ladders);
            keepRoom();
            sequel.run();
        }

        private boolean isFollowed(OpenOrder order) {
            long account = order.account();
            return logon.accounts().contains(account)
                    && (logon.isDropCopy()
                            ? isFollowedByCopy(order)
                            : store.orders.find(account, order.clientOrderId(), order.pair()) != RecordTable.NONE
                                    || store.orders.isSent(account, order.clientOrderId()));
        }
    }
}
