package kestrel.cli.input;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import kestrel.client.Amount;
import kestrel.client.Step;
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/**
 * Reads an orders file. A row that cannot be understood refuses the file. One that can, but breaks a trading rule, is
 * only marked as rejected.
 */
public final class OrderFile {
    private enum Type {
        LIMIT,
        MARKET
    }

    public static final String COLUMNS =
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id";

    private static final Header HEADER = Header.of(COLUMNS, "max_spend");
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

    private static final Action[] ACTIONS = {Action.NEW, Action.CANCEL, Action.REPLACE};
    private static final Side[] SIDES = Side.values();
    private static final Type[] TYPES = Type.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();
    /** Leaves room to turn any time into nanoseconds. */
    private static final long MAX_TIME_MICROS = Long.MAX_VALUE / 2000;

    private final Listing listing;
    private final Names pairIds;
    private final List<Step> ticks;
    private final List<Step> lots;
    private final List<Step> units;
    private final OrderRow order = new OrderRow();

    private OrderFile(Listing listing) {
        this.listing = listing;
        pairIds = new Names(listing.pairs().stream().map(Pair::name).toList());
        ticks = Step.ticks(listing);
        lots = Step.lots(listing);
        units = Step.units(listing);
    }

    /** A fault may show only at the end, so nothing may be sent before this returns. */
    public static void read(Path file, Listing listing, Consumer<OrderRow> eachRow) {
        OrderFile orders = new OrderFile(listing);
        CsvInput.read(file, HEADER, row -> eachRow.accept(orders.parse(row)));
    }

    private OrderRow parse(CsvInput row) {
        order.rejection = null;
        order.timeMicros = row.integer(TIME, 0, MAX_TIME_MICROS);
        long account = row.integer(ACCOUNT, 1, Long.MAX_VALUE);
        Action action = row.word(ACTION, ACTIONS);
        long id = row.integer(ID, 1, Long.MAX_VALUE);
        int pair = pairIds.find(row.text(PAIR));
        if (pair == Names.UNKNOWN) {
            reject(Reason.UNKNOWN_PAIR);
            order.unknownPair = Names.isAllowed(row.text(PAIR)) ? row.text(PAIR) : "";
            // The other cells are still checked, on any grid.
            pair = 0;
        }
        switch (action) {
            case NEW -> parseNew(row, account, id, pair);
            case CANCEL -> order.request.cancel(account, id, pair, target(row));
            default -> order.request.replace(account, id, pair, target(row), price(row, pair), quantity(row, pair));
        }
        return order;
    }

    private void parseNew(CsvInput row, long account, long id, int pair) {
        Side side = row.word(SIDE, SIDES);
        if (row.word(TYPE, TYPES) == Type.LIMIT) {
            order.request.limit(account, id, pair, side, row.word(TIF, TIFS), price(row, pair), quantity(row, pair));
        } else {
            if (row.has(TIF) && row.word(TIF, TIFS) != TimeInForce.IOC) {
                reject(Reason.BAD_TIF);
            }
            if (row.has(PRICE)) {
                row.amount(PRICE);
                reject(Reason.BAD_PRICE);
            }
            order.request.market(account, id, pair, side, quantity(row, pair), 0);
        }
        if (row.has(MAX_SPEND)) {
            Step unit = units.get(listing.pairs().get(pair).quote());
            order.request.maxSpend = count(row, MAX_SPEND, unit, Reason.BAD_AMOUNT, Reason.BAD_AMOUNT);
            if (!order.request.market || side != Side.BUY) {
                reject(Reason.BAD_AMOUNT);
            }
        }
    }

    private static long target(CsvInput row) {
        return row.integer(TARGET, 1, Long.MAX_VALUE);
    }

    private long price(CsvInput row, int pair) {
        return count(row, PRICE, ticks.get(pair), Reason.BAD_PRICE, Reason.OFF_TICK);
    }

    private long quantity(CsvInput row, int pair) {
        return count(row, QUANTITY, lots.get(pair), Reason.BAD_QUANTITY, Reason.OFF_LOT);
    }

    private long count(CsvInput row, int column, Step step, Reason notPositive, Reason offGrid) {
        long count = row.amount(column).count(step);
        if (count > 0) {
            return count;
        }
        reject(count == Amount.NOT_POSITIVE ? notPositive : count == Amount.OFF_GRID ? offGrid : Reason.OVERFLOW);
        return 0;
    }

    private void reject(Reason reason) {
        if (order.rejection == null) {
            order.rejection = reason;
        }
    }
}
