package kestrel.web;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.apis.Login;
import kestrel.client.AccountOrders;
import kestrel.client.Client;
import kestrel.client.Markets;
import kestrel.client.Step;
import kestrel.protocol.Asset;
import kestrel.protocol.Breaker;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Request;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Words;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Serves the API's reads and other calls, which are all its operations but orders, cancels, replaces and quotes. It
 * makes each call and writes its answer as JSON, alike for HTTP and WebSocket. Funds checks the key's rights to each.
 */
final class Calls {
    private static final int DEFAULT_ROWS = 100;
    private static final int LEVEL_BYTES = 48;
    /** As a row, and as text. */
    private static final int ORDER_BYTES = 384;

    private static final long MARKET_ROW_BYTES = 128;
    private static final int PAGE_BYTES = 512 << 10;

    /** Writes an answer's fields into an open object. */
    @FunctionalInterface
    interface Body extends BiConsumer<Markets, Json> {}

    private Calls() {}

    /** {@code defaultTimer} names the timer of a client that names none. The future may complete on any thread. */
    static CompletableFuture<Body> make(
            Operation operation,
            Fields fields,
            ThreadContext thread,
            Login login,
            Supplier<Client> client,
            AnswerShare share,
            String defaultTimer) {
        long account = fields.has(Field.ACCOUNT) ? fields.count(Field.ACCOUNT) : 0;
        Markets listed = thread.markets();
        int pair = fields.has(Field.PAIR) ? listed.pairOrCode(fields.text(Field.PAIR)) : Request.ALL_PAIRS;
        if (UnlistedPair.isCode(pair)) {
            return thread.failUnlisted(fields.pairName(), listed);
        }
        if (operation == Operation.DEPTH) {
            thread.requireMarketData(pair);
        }
        return switch (operation) {
            case STATUS -> {
                long id = fields.count(Field.CLIENT_ORDER_ID);
                yield read(
                        client.get(),
                        asked -> asked.fate(account, id)
                                .thenApply(fate -> (markets, out) -> Reports.writeFate(
                                        fate,
                                        markets,
                                        out.number("account", account).number("client_order_id", id))));
            }
            case ORDERS ->
                read(
                        client.get(),
                        asked -> asked.openOrders(
                                        account,
                                        pair,
                                        rows -> share.tryAddToList((long) ORDER_BYTES * rows),
                                        share::onPutOff)
                                .thenApply(Calls::orders));
            case BALANCES ->
                read(client.get(), asked -> asked.balances(account).thenApply(rows -> balances(account, rows)));
            case FILLS -> {
                int limit = (int) fields.count(Field.LIMIT, 1, AccountCall.ReadFills.MAX_ROWS, DEFAULT_ROWS);
                yield read(
                        client.get(),
                        asked -> asked.fills(account, limit, readMark(fields, thread.markets()))
                                .thenApply(page -> fills(account, page.rows(), text(page.next(), asked.markets()))));
            }
            case CLOSED_ORDERS -> {
                int limit = (int) fields.count(Field.LIMIT, 1, AccountCall.ReadFills.MAX_ROWS, DEFAULT_ROWS);
                yield read(
                        client.get(),
                        asked -> asked.closedOrders(account, pair, limit, readMark(fields, thread.markets()))
                                .thenApply(page -> closedOrders(account, page)));
            }
            case CANCEL_AFTER -> TimerCalls.make(AccountCall.Timer.Step.START, fields, client.get(), defaultTimer);
            case RENEW_TIMER -> TimerCalls.make(AccountCall.Timer.Step.RENEW, fields, client.get(), defaultTimer);
            case STOP_TIMER -> TimerCalls.make(AccountCall.Timer.Step.STOP, fields, client.get(), defaultTimer);
            case CANCEL_ON_DISCONNECT -> TimerCalls.cancelOnDisconnect(fields, client.get(), defaultTimer);
            case DEPOSIT, WITHDRAW ->
                Custody.move(operation == Operation.WITHDRAW, fields, thread, login.key(), client.get());
            case SYNC -> client.get().sync().thenApply(_ -> (_, _) -> {});
            case HISTORY -> thread.ledger.fills(login.key(), account, fields, thread.markets());
            case LEDGER -> thread.ledger.records(login.key(), fields, thread.markets(), thread.witness());
            case ORDER_FEED -> thread.ledger.orderEvents(login.key(), fields, thread.markets());
            case LISTING -> listing(thread, client);
            case KEY -> completedFuture((_, out) -> writeKey(login.key(), out));
            case DEPTH -> thread.prices.depth(pair, levels(fields));
            case TRADES -> MarketCalls.trades(pair, fields, thread, login.key());
            case CANDLES -> MarketCalls.candles(pair, fields, thread, login.key());
            case TICKERS -> MarketCalls.tickers(pair, thread, login.key());
            case NEW, CANCEL, REPLACE, QUOTE, PROTECT, MASS_CANCEL ->
                throw new IllegalArgumentException(operation + " is a request");
        };
    }

    /** The client may be using another gateway, and answer with a pair or an asset that this one has yet to hear of. */
    private static CompletableFuture<Body> read(Client client, Function<Client, CompletableFuture<Body>> question) {
        return question.apply(client)
                .thenApply(body -> (markets, out) -> body.accept(markets.orLater(client.markets()), out));
    }

    /**
     * About the most that an answer takes which other threads of the gateway make, and could make faster than this one writes.
     * It is zero for those of funds, which this thread reads at its own pace. A list of orders takes its share once its length is known.
     */
    static long answerBytes(Operation operation, Fields fields) {
        return switch (operation) {
            case DEPTH -> 2L * LEVEL_BYTES * levels(fields);
            case TRADES, CANDLES -> MARKET_ROW_BYTES * MarketCalls.rows(fields);
            case TICKERS -> PAGE_BYTES / 4;
            case HISTORY, LEDGER, ORDER_FEED -> PAGE_BYTES;
            default -> 0;
        };
    }

    /** Work that throws at once gives a failed future, so that it ends as any other does. */
    static <T extends @Nullable Object> CompletableFuture<T> started(Supplier<CompletableFuture<T>> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static int levels(Fields fields) {
        return (int) fields.count(Field.LIMIT, 1, Limits.DEPTH_LEVELS, DEFAULT_ROWS);
    }

    /** Funds knows timers and sessions by number. */
    static long name(String text) {
        return Long.parseUnsignedLong(Key.hash(text), 0, 2 * Long.BYTES, 16);
    }

    private static Body orders(AccountOrders orders) {
        return (markets, out) -> {
            new Cursors().write(orders.cursor(), out).name("orders").array();
            for (OpenOrder order : orders.rows()) {
                out.object().number("account", order.account()).number("client_order_id", order.clientOrderId());
                out.text("pair", markets.pair(order.pair()).name()).word("side", order.side());
                Reports.writeOrder(order.state(), order.pair(), markets, out);
                out.amount("quantity", order.quantity(), markets.lotSize(order.pair()));
                if (order.level()) {
                    out.amount("level_price", order.price(), markets.tickSize(order.pair()));
                }
                if (order.expiresAt() != 0) {
                    out.number("expires_at", order.expiresAt());
                }
                out.endObject();
            }
            out.endArray();
            // A call that has waited is in the old generation, and even once dead would have each collection copy its
            // rows.
            orders.rows().clear();
        };
    }

    private static Body balances(long account, List<Balance> rows) {
        return (markets, out) -> {
            out.number("account", account).name("balances").array();
            for (Balance row : rows) {
                Step unit = markets.unitSize(row.asset());
                out.object().text("asset", markets.asset(row.asset()).name()).amount("total", row.total(), unit);
                out.amount("available", row.available(), unit).amount("locked", row.locked(), unit);
                out.amount("unsettled", row.unsettled(), unit).endObject();
            }
            out.endArray();
        };
    }

    private static Body closedOrders(long account, AccountReply.ClosedOrders page) {
        return (markets, out) -> {
            out.number("account", account).name("orders").array();
            for (ClosedOrder order : page.rows()) {
                out.object().number("time_us", order.timeMicros()).number("client_order_id", order.clientOrderId());
                out.text("pair", markets.pair(order.pair()).name())
                        .word("side", order.side())
                        .word("reason", order.outcome());
                if (order.hasTerms()) {
                    Reports.writeOrder(order.state(), order.pair(), markets, out);
                }
                Reports.writeMaxSpend(order.pair(), order.maxSpend(), markets, out);
                out.endObject();
            }
            out.endArray();
            if (page.missingBeforeMicros() > 0) {
                out.number("missing_before_us", page.missingBeforeMicros());
            }
            if (page.next() != null) {
                out.text("next_page", text(page.next(), markets));
            }
        };
    }

    private static String text(@Nullable FillsMark mark, Markets markets) {
        return mark == null
                ? ""
                : mark.stamp() + "-" + mark.skipped() + "-" + markets.listing().history();
    }

    private static FillsMark readMark(Fields fields, Markets markets) {
        if (!fields.has(Field.PAGE)) {
            return FillsMark.NEWEST;
        }
        String page = fields.text(Field.PAGE);
        if (!page.matches("[0-9]{1,18}-[0-9]{1,9}(-[0-9]{1,18})?")) {
            throw HttpError.malformed("the page is not the next_page of a list of fills");
        }
        String[] parts = page.split("-", -1);
        if (parts.length > 2) {
            Epochs.requireHistory(Long.parseLong(parts[2]), markets.listing());
        }
        return new FillsMark(Long.parseLong(parts[0]), Integer.parseInt(parts[1]));
    }

    /** {@code nextPage} is empty if there are no more. */
    static Body fills(long account, List<Fill> rows, String nextPage) {
        return (markets, out) -> {
            out.number("account", account).name("fills").array();
            for (Fill fill : rows) {
                out.object().number("time_us", fill.timeMicros()).number("client_order_id", fill.clientOrderId());
                out.text("pair", markets.pair(fill.pair()).name()).word("side", fill.side());
                Reports.writeTerms(fill.pair(), fill.price(), fill.quantity(), markets, out);
                Reports.writeFill(fill.pair(), fill.side(), fill.tradeSeq(), fill.maker(), fill.fee(), markets, out);
                Reports.writeRebate(fill.pair(), fill.side(), fill.rebate(), markets, out);
                out.number("history", markets.listing().historyAt(fill.timeMicros()));
                Reports.markUncross(fill.inUncross(), out);
                Reports.markReversed(fill.reversed(), out).endObject();
            }
            out.endArray();
            if (!nextPage.isEmpty()) {
                out.text("next_page", nextPage);
            }
        };
    }

    /** A gateway that was paused or is cut off may lack a change that its client has heard of. */
    private static CompletableFuture<Body> listing(ThreadContext thread, Supplier<Client> client) {
        return thread.loop.apis().catchUp(thread.loop).thenCompose(current -> {
            if (!current) {
                throw HttpError.outOfTouch();
            }
            CompletableFuture<Map<Integer, Long>> asked =
                    thread.markets().listing().hasBreakers() ? client.get().pauses() : completedFuture(Map.of());
            return asked.thenApply(pauses -> (markets, out) -> writeListing(markets, pauses, out));
        });
    }

    private static void writeListing(Markets markets, Map<Integer, Long> pauses, Json out) {
        out.number("history", markets.listing().history())
                .flag("halted", markets.listing().isHalted());
        History.Cause begunBy = markets.listing().standing().begunBy();
        if (begunBy != History.Cause.UNKNOWN) {
            out.text("history_begun_by", Words.of(begunBy));
        }
        out.name("assets").array();
        for (Asset asset : markets.listing().assets()) {
            out.object()
                    .text("asset", asset.name())
                    .number("decimals", asset.decimals())
                    .endObject();
        }
        out.endArray().name("pairs").array();
        for (Pair pair : markets.listing().latestPairs()) {
            writePair(pair.withState(Phase.shown(pair, pauses.containsKey(pair.id()))), markets, out.object());
            out.endObject();
        }
        out.endArray();
    }

    static void writePair(Pair pair, Markets markets, Json out) {
        out.text("pair", pair.name());
        out.text("base", markets.asset(pair.base()).name())
                .text("quote", markets.asset(pair.quote()).name());
        out.amount("tick_size", 1, markets.tickSize(pair.id())).amount("lot_size", 1, markets.lotSize(pair.id()));
        out.number("maker_fee_bps", pair.makerFeeBps()).number("taker_fee_bps", pair.takerFeeBps());
        out.number("collar_bps", pair.protection().collarBps());
        out.amount("min_value", pair.protection().minValueUnits(), markets.unitSize(pair.quote()));
        out.amount("max_quantity", pair.protection().maxLots(), markets.lotSize(pair.id()));
        Breaker breaker = pair.protection().breaker();
        out.number("breaker_bps", breaker.bps()).number("breaker_window_ms", breaker.windowMillis());
        out.number("breaker_pause_ms", breaker.pauseMillis());
        out.number("market_band_bps", pair.marketBandBps()).word("state", pair.state());
    }

    private static void writeKey(Key key, Json out) {
        out.text("key", key.id()).word("access", key.access());
        out.number("first_account", key.firstAccount()).number("last_account", key.lastAccount());
        out.number("requests_per_second", key.allowance().requestsPerSecond());
        out.number("open_orders", key.allowance().openOrders());
    }
}
