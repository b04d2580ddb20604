package kestrel.cli.input;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import kestrel.client.Amount;
import kestrel.client.LadderReader;
import kestrel.client.Markets;
import kestrel.client.TermsReader;
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderType;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;

/**
 * Reads an orders file. A row that cannot be understood refuses the file. One that can, but breaks a trading rule, is
 * only marked as rejected.
 */
public final class OrderFile {

    private enum Truth {
        FALSE,
        TRUE
    }

    public static final String COLUMNS =
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id";

    private static final Header HEADER = Header.of(
            COLUMNS,
            "max_spend",
            "expires_us",
            "valid_until_us",
            "self_trade",
            "once",
            "text_id",
            "cancel_on_disconnect_ms",
            "bids",
            "asks",
            "window_ms",
            "value",
            "stop_price",
            "stop_limit_price",
            "trail",
            "trail_bps",
            "display_quantity");

    private static final int TIME = HEADER.column("time_us");
    private static final int ACCOUNT = HEADER.column("account");
    private static final int ACTION = HEADER.column("action");
    private static final int ID = HEADER.column("client_order_id");
    private static final int PAIR = HEADER.column("pair");
    private static final int SIDE = HEADER.column("side");
    private static final int TYPE = HEADER.column("type");
    private static final int TIF = HEADER.column("tif");
    private static final int PRICE = HEADER.column("price");
    private static final int QUANTITY = HEADER.column("quantity");
    private static final int TARGET = HEADER.column("target_client_order_id");
    private static final int MAX_SPEND = HEADER.column("max_spend");

    private static final int EXPIRES = HEADER.column("expires_us");
    private static final int VALID_UNTIL = HEADER.column("valid_until_us");
    private static final int SELF_TRADE = HEADER.column("self_trade");
    private static final int ONCE = HEADER.column("once");
    private static final int TEXT_ID = HEADER.column("text_id");
    private static final int GRACE = HEADER.column("cancel_on_disconnect_ms");
    private static final int BIDS = HEADER.column("bids");
    private static final int ASKS = HEADER.column("asks");
    private static final int WINDOW = HEADER.column("window_ms");
    private static final int STOP_PRICE = HEADER.column("stop_price");
    private static final int STOP_LIMIT_PRICE = HEADER.column("stop_limit_price");
    private static final int TRAIL = HEADER.column("trail");
    private static final int TRAIL_BPS = HEADER.column("trail_bps");
    private static final int DISPLAY_QUANTITY = HEADER.column("display_quantity");
    private static final int VALUE = HEADER.column("value");
    private static final Pattern LEVELS = Pattern.compile("[0-9.,eE+-]+:[0-9.,eE+-]+( .*)?");
    private static final Pattern CLOCK = Pattern.compile("(?i)([01]?[0-9]|2[0-3]):[0-5][0-9]( [a-z]+)?");
    private static final Pattern HEADING_OF_TIMES = Pattern.compile("(?!.*(bid|ask|offer|buy|sell))(.*\\P{L})?"
            + "((date|local|sending|transact)?time(stamp)?|date|clock|hour|when|(created|sent|updated)_?at)"
            + "(\\P{L}.*)?");
    private static final Action[] ACTIONS = {
        Action.NEW, Action.CANCEL, Action.REPLACE, Action.MASS_CANCEL, Action.QUOTE, Action.PROTECT
    };
    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();
    private static final Truth[] TRUTHS = Truth.values();
    private static final Side[] SIDES = Side.values();
    private static final OrderType[] TYPES = OrderType.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();
    /** Leaves room to turn any time into nanoseconds. */
    private static final long MAX_TIME_MICROS = Long.MAX_VALUE / 2000;

    private final Markets markets;
    private final TermsReader terms = new TermsReader();
    private final Names pairIds;

    /** By account, the unknown pair that a protect has named. */
    private final Map<Long, String> strayProtects = new HashMap<>();

    private final OrderRow order = new OrderRow();

    private record Amounts(CsvInput row) implements TermsReader.Stated {
        @Override
        public boolean has(TermsReader.Part part) {
            return row.has(columnOf(part));
        }

        @Override
        public Amount amount(TermsReader.Part part) {
            return row.amount(columnOf(part));
        }

        private static int columnOf(TermsReader.Part part) {
            return switch (part) {
                case PRICE -> PRICE;
                case STOP_PRICE -> STOP_PRICE;
                case DISPLAY_QUANTITY -> DISPLAY_QUANTITY;
                case TRAIL -> TRAIL;
                case TRAIL_BPS -> TRAIL_BPS;
                case STOP_LIMIT_PRICE -> STOP_LIMIT_PRICE;
                case QUANTITY -> QUANTITY;
                case VALUE -> VALUE;
                case MAX_SPEND -> MAX_SPEND;
            };
        }
    }

    private OrderFile(Listing listing) {
        markets = new Markets(listing);
        pairIds = new Names(listing.pairs().stream().map(Pair::name).toList());
    }

    /** A fault may show only at the end, so nothing may be sent before this returns. */
    public static void read(Path file, Listing listing, Consumer<OrderRow> eachRow) {
        OrderFile orders = new OrderFile(listing);
        CsvInput.read(file, HEADER, row -> eachRow.accept(orders.parse(row)));
    }

    private OrderRow parse(CsvInput row) {
        order.timeMicros = row.integer(TIME, 0, MAX_TIME_MICROS);
        long account = row.integer(ACCOUNT, 1, Long.MAX_VALUE);
        Action action = row.word(ACTION, ACTIONS);
        long id = row.integer(ID, 1, Long.MAX_VALUE);
        boolean allPairs = action == Action.MASS_CANCEL && !row.has(PAIR);
        int pair = allPairs ? Request.ALL_PAIRS : pairIds.find(row, PAIR);
        boolean unlisted = !allPairs && pair == Names.UNKNOWN;
        if (unlisted) {
            String name = pairIds.text(row, PAIR);
            order.unknownPair = Listing.isName(name) ? name : "";
            // The other cells are still checked, on any grid.
            pair = 0;
        }
        switch (action) {
            case NEW -> parseNew(row, account, id, pair);
            case CANCEL -> order.request.cancel(account, id, pair, target(row));
            case MASS_CANCEL -> massCancel(row, account, id, pair);
            case QUOTE -> quote(row, account, id, pair);
            case PROTECT ->
                order.request.protect(
                        account, id, pair, 0, row.has(WINDOW) ? row.integer(WINDOW, 0, Long.MAX_VALUE) : 0);
            default -> replace(row, account, id, pair);
        }
        Reason fault = terms.read(order.request, new Amounts(row), markets);
        order.rejection = unlisted ? Reason.UNKNOWN_PAIR : fault;
        if (unlisted && action == Action.PROTECT) {
            strayProtects.put(account, order.unknownPair);
        } else if (!unlisted && order.request.placesLevels() && strayProtects.containsKey(account)) {
            throw row.badValue(
                    PAIR,
                    "may be quoted unprotected: an earlier protect of this account names the unknown pair '"
                            + strayProtects.get(account) + "'");
        }
        order.request.with(options(row));
        order.graceMillis = row.has(GRACE) ? grace(row) : OrderRow.NO_TIMER_CHANGE;
        return order;
    }

    /** A cell that seems to narrow it must not be passed over, since more would be cancelled than was meant. */
    private void massCancel(CsvInput row, long account, long id, int pair) {
        refuseTermsOfOrder(row, "a mass cancel takes only an account and a pair");
        order.request.massCancel(account, id, pair);
    }

    private void quote(CsvInput row, long account, long id, int pair) {
        refuseTermsOfOrder(row, "a quote has its levels in the columns bids and asks");
        if (!row.hasColumn(BIDS) && !row.hasColumn(ASKS)) {
            // Its levels may be under other headings, and it would pull the ladder.
            throw row.badValue(ACTION, "needs a column bids or asks; for a pull, leave them empty");
        } else if (!(row.hasColumn(BIDS) && row.hasColumn(ASKS)) && row.ignores(OrderFile::mayBeLevels)) {
            throw row.badValue(
                    ACTION, "has levels under another heading than bids or asks; give the file both of those");
        }
        LadderReader ladder = new LadderReader(markets, pair);
        readLevels(row, BIDS, Side.BUY, ladder);
        readLevels(row, ASKS, Side.SELL, ladder);
        ladder.toQuote(account, id, order.request);
    }

    /** 10:30 is also a price and a quantity, and a spreadsheet saves 9:30 as 09:30, so only a heading shows a time of day. */
    private static boolean mayBeLevels(String heading, String cell) {
        boolean isTime = CLOCK.matcher(cell).matches()
                && HEADING_OF_TIMES.matcher(heading).matches();
        return !isTime && LEVELS.matcher(cell).matches();
    }

    private static void readLevels(CsvInput row, int column, Side side, LadderReader ladder) {
        for (String level : row.has(column) ? row.levels(column).split(" +", -1) : new String[0]) {
            String[] parts = level.split(":", -1);
            if (parts.length != 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
                throw row.badValue(column, "is not a list of price:quantity, as in 99.5:2 99:10");
            }
            ladder.add(side, part -> row.amount(column, parts[part == TermsReader.Part.PRICE ? 0 : 1]));
        }
    }

    private static void refuseTermsOfOrder(CsvInput row, String why) {
        for (int column : new int[] {
            SIDE, PRICE, STOP_PRICE, STOP_LIMIT_PRICE, TRAIL, TRAIL_BPS, DISPLAY_QUANTITY, QUANTITY, TARGET, TYPE, TIF
        }) {
            if (row.has(column)) {
                throw row.badValue(column, "does not apply: " + why);
            }
        }
    }

    private static RequestOptions options(CsvInput row) {
        RequestOptions options = RequestOptions.NONE;
        if (row.has(EXPIRES)) {
            options = options.withExpiry(row.integer(EXPIRES, 0, MAX_TIME_MICROS) + 1);
        }
        if (row.has(VALID_UNTIL)) {
            options = options.withValidUntil(row.integer(VALID_UNTIL, 0, MAX_TIME_MICROS) + 1);
        }
        if (row.has(SELF_TRADE)) {
            options = options.withSelfTrade(row.word(SELF_TRADE, SELF_TRADES));
        }
        if (row.has(TEXT_ID)) {
            if (!RequestOptions.isLabel(row.text(TEXT_ID))) {
                throw row.badValue(
                        TEXT_ID, "is not up to " + RequestOptions.MAX_LABEL_CHARS + " printable ASCII characters");
            }
            options = options.withLabel(row.text(TEXT_ID));
        }
        return row.has(ONCE) && row.word(ONCE, TRUTHS) == Truth.TRUE ? options.withOnce() : options;
    }

    private static long grace(CsvInput row) {
        long millis = row.integer(GRACE, 0, AccountCall.Timer.MAX_MILLIS);
        if (millis != 0 && millis < AccountCall.Timer.MIN_MILLIS) {
            throw row.badValue(GRACE, "is neither 0 nor at least " + AccountCall.Timer.MIN_MILLIS);
        }
        return millis;
    }

    private void parseNew(CsvInput row, long account, long id, int pair) {
        if (row.has(TARGET)) {
            throw row.badValue(TARGET, "does not apply to a new order; has a comma cut a number before it in two?");
        }
        Side side = row.word(SIDE, SIDES);
        OrderType type = row.word(TYPE, TYPES);
        boolean hasOneTif = type.isMarket() || type == OrderType.OCO;
        TimeInForce tif =
                !hasOneTif || row.has(TIF) ? row.word(TIF, TIFS) : type.isMarket() ? TimeInForce.IOC : TimeInForce.GTC;
        order.request.ofType(account, id, pair, side, type, tif);
    }

    private void replace(CsvInput row, long account, long id, int pair) {
        Request replace = order.request.replace(account, id, pair, target(row), 0, 0);
        replace.market = row.has(TYPE) && row.word(TYPE, TYPES) == OrderType.MARKET;
        if (row.has(TIF)) {
            replace.tif = row.word(TIF, TIFS);
        }
    }

    private static long target(CsvInput row) {
        return row.integer(TARGET, 1, Long.MAX_VALUE);
    }
}
