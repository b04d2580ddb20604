package kestrel.operations;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import kestrel.client.Markets;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderField;
import kestrel.protocol.Quotes;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.SetFrozen;

/** The requests, trades and transfers that a forced recovery or promotion undoes, as rows of a table. */
public final class Losses {
    private enum Column {
        KIND,
        TIME,
        ACCOUNT,
        CLIENT_ORDER_ID,
        PAIR,
        TRADE_SEQ,
        PRICE,
        QUANTITY,
        MAKER_ACCOUNT,
        MAKER_ORDER,
        ASSET,
        AMOUNT,
        DETAIL,
        REFERENCE,
        MAKER_FEE,
        TAKER_FEE,
        TARGET_CLIENT_ORDER_ID,
        REBATE,
        KEY
    }

    public static final String HEADER =
            Arrays.stream(Column.values()).map(Words::of).collect(Collectors.joining(","));

    /** What the new site would do again by itself. */
    private static final Set<Removal> EXPIRIES = Set.of(Removal.EXPIRY, Removal.EXPIRY_TIMER);

    private final Markets markets;
    private final boolean keepsOrders;
    private final List<List<Object>> rows = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    /** For a restore, which cancels every order. */
    Losses(Listing listing) {
        this(listing, false);
    }

    Losses(Listing listing, boolean keepsOrders) {
        this.keepsOrders = keepsOrders;
        markets = new Markets(listing);
    }

    /** Each cell is a {@link BigDecimal}, or else stands for its text. */
    public List<List<Object>> rows() {
        return Collections.unmodifiableList(rows);
    }

    /** Of {@code request}, {@code trade}, {@code transfer} or {@code operation}. */
    public long count(String kind) {
        return counts.getOrDefault(kind, 0L);
    }

    /** An entry of a shard's log, without the work that is kept. */
    void addResults(long stamp, Decoder entry, BegunWork kept) {
        addResults(stamp, entry, true, kept);
    }

    /** The same, for one whose slice has been added. */
    void addTrades(long stamp, Decoder entry, BegunWork kept) {
        addResults(stamp, entry, false, kept);
    }

    private void addResults(long stamp, Decoder entry, boolean withRequests, BegunWork kept) {
        ResultReader results = new ResultReader().wrap(entry);
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (kind == LaneRecord.REQUEST
                    && withRequests
                    && !results.request.isTriggered()
                    && !kept.hasRequest(results)) {
                addRequest(stamp, results.request);
            } else if (kind == LaneRecord.TRADE && !kept.hasTrade(results)) {
                addTrade(stamp, asSettled(results.request, results.trade));
            }
        }
    }

    /** A lane's slice of a funds batch, or an entry of the transfer lane. */
    void addSlice(long stamp, Decoder entry) {
        SliceReader slice = new SliceReader().wrap(entry);
        while (slice.hasNext()) {
            LaneRecord kind = slice.next();
            if (kind == LaneRecord.REQUEST) {
                addRequest(stamp, slice.request);
            } else if (kind == LaneRecord.TRANSFER) {
                addTransfer(stamp, slice.transfer);
            } else if (kind == LaneRecord.OPERATION) {
                addOperation(stamp, slice.operated());
            }
        }
    }

    /** A record of the ledger. */
    void addSettled(long stamp, LedgerRecord kind, LedgerReader record) {
        switch (kind) {
            case TRADE -> addTrade(stamp, record.trade);
            case TRANSFER -> addTransfer(stamp, record.transfer);
            case OPERATION -> addOperation(stamp, record.operated());
            case PAIR -> {}
        }
    }

    private void addOperation(long stamp, Operated done) {
        if (done.operation().isHousekeeping()) {
            return;
        }
        Map<Column, Object> row = new EnumMap<>(Column.class);
        switch (done.operation()) {
            case SetFrozen freeze -> row.put(Column.ACCOUNT, freeze.account());
            case ReverseTrade reversal -> {
                row.put(Column.PAIR, pair(reversal.pair()));
                row.put(Column.TRADE_SEQ, reversal.tradeSeq());
            }
            default -> {}
        }
        row.put(Column.DETAIL, describe(done.operation()) + " by " + done.keyId());
        add("operation", stamp, row);
    }

    private String describe(Operation operation) {
        try {
            return operation.describe(markets.listing());
        } catch (IndexOutOfBoundsException _) {
            // It names a pair or an asset whose listing no log holds.
            return operation.toString();
        }
    }

    private void addRequest(long stamp, Request request) {
        if (request.action == Action.REMOVE
                && (EXPIRIES.contains(request.removal) || (request.removal == Removal.DISCONNECT && !keepsOrders))) {
            return;
        }
        Map<Column, Object> row = new EnumMap<>(Column.class);
        row.put(Column.ACCOUNT, request.account);
        row.put(Column.CLIENT_ORDER_ID, request.clientOrderId);
        boolean byValue = request.action == Action.PROTECT && request.get(OrderField.BY_VALUE) != 0;
        // A removal's quantity counts the removals of its mass cancel.
        putTerms(row, request.pair, request.price, byValue || request.action == Action.REMOVE ? 0 : request.quantity);
        if (byValue && isListed(request.pair)) {
            int asset = markets.pair(request.pair).quote();
            row.put(Column.ASSET, markets.asset(asset).name());
            row.put(Column.AMOUNT, amount(asset, request.quantity));
        }
        if (request.action != Action.NEW && !request.isOfLadder() && request.target != Quotes.ladderId(request.pair)) {
            row.put(Column.TARGET_CLIENT_ORDER_ID, request.target);
        }
        row.put(Column.DETAIL, Words.of(request.action));
        add("request", stamp, row);
    }

    /** Only what a row shows, since the pair's terms may be lost. */
    private static LedgerTrade asSettled(Request taker, Trade trade) {
        LedgerTrade settled = new LedgerTrade();
        settled.pair = taker.pair;
        settled.takerAccount = taker.account;
        settled.takerOrder = taker.order();
        settled.takerSide = taker.side;
        settled.tradeSeq = trade.tradeSeq;
        settled.price = trade.price;
        settled.quantity = trade.quantity;
        settled.makerAccount = trade.makerAccount;
        settled.makerOrder = trade.makerOrder;
        settled.makerFee = trade.makerFee;
        settled.takerFee = trade.takerFee;
        settled.rebate = trade.rebate;
        return settled;
    }

    private void addTrade(long stamp, LedgerTrade trade) {
        Map<Column, Object> row = new EnumMap<>(Column.class);
        row.put(Column.ACCOUNT, trade.takerAccount);
        row.put(Column.CLIENT_ORDER_ID, trade.takerOrder);
        putTerms(row, trade.pair, trade.price, trade.quantity);
        row.put(Column.TRADE_SEQ, trade.tradeSeq);
        row.put(Column.MAKER_ACCOUNT, trade.makerAccount);
        row.put(Column.MAKER_ORDER, trade.makerOrder);
        row.put(Column.DETAIL, Words.of(trade.takerSide));
        row.put(Column.MAKER_FEE, received(trade, trade.takerSide.opposite(), trade.makerFee));
        row.put(Column.TAKER_FEE, received(trade, trade.takerSide, trade.takerFee));
        row.put(Column.REBATE, received(trade, trade.takerSide, trade.rebate));
        add("trade", stamp, row);
    }

    private void addTransfer(long stamp, Transfer transfer) {
        boolean listed = transfer.asset < markets.listing().assets().size();
        Map<Column, Object> row = new EnumMap<>(Column.class);
        row.put(Column.ACCOUNT, transfer.account);
        row.put(Column.ASSET, listed ? markets.asset(transfer.asset).name() : "asset " + transfer.asset);
        row.put(Column.AMOUNT, listed ? amount(transfer.asset, transfer.units) : BigDecimal.valueOf(transfer.units));
        row.put(Column.DETAIL, transfer.units < 0 ? "withdrawal" : "deposit");
        row.put(Column.REFERENCE, transfer.reference);
        row.put(Column.KEY, transfer.keyId);
        add("transfer", stamp, row);
    }

    /** In the asset that the side receives. */
    private BigDecimal received(LedgerTrade trade, Side side, long units) {
        return isListed(trade.pair)
                ? amount(markets.pair(trade.pair).receivedAsset(side), units)
                : BigDecimal.valueOf(units);
    }

    private BigDecimal amount(int asset, long units) {
        return new BigDecimal(markets.asset(asset).text(units));
    }

    private void putTerms(Map<Column, Object> row, int pair, long ticks, long lots) {
        row.put(Column.PAIR, pair(pair));
        row.put(Column.PRICE, price(pair, ticks));
        row.put(Column.QUANTITY, quantity(pair, lots));
    }

    /** A pair whose listing no log holds has no name, and its amounts are given in ticks and lots. */
    private boolean isListed(int pair) {
        return pair < markets.listing().pairs().size();
    }

    private String pair(int pair) {
        return isListed(pair) ? markets.pair(pair).name() : "pair " + pair;
    }

    private String price(int pair, long ticks) {
        return ticks == 0 ? "" : isListed(pair) ? markets.priceText(pair, ticks) : String.valueOf(ticks);
    }

    private String quantity(int pair, long lots) {
        return lots == 0 ? "" : isListed(pair) ? markets.quantityText(pair, lots) : String.valueOf(lots);
    }

    private void add(String kind, long stamp, Map<Column, Object> row) {
        counts.merge(kind, 1L, Long::sum);
        row.put(Column.KIND, kind);
        row.put(Column.TIME, Manifest.timeOf(stamp));
        rows.add(Arrays.stream(Column.values())
                .map(column -> row.getOrDefault(column, ""))
                .toList());
    }
}
