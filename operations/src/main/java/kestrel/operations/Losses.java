package kestrel.operations;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import kestrel.client.Markets;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.Words;

/** The requests, trades and transfers that a forced recovery would undo, as rows of CSV. */
public final class Losses {
    public static final String HEADER =
            "kind,time,account,client_order_id,pair,trade_seq,price,quantity,maker_account,maker_order,asset,amount,detail";

    private final Markets markets;
    private final List<String> rows = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    Losses(Listing listing) {
        markets = new Markets(listing);
    }

    public List<String> rows() {
        return Collections.unmodifiableList(rows);
    }

    /** Of {@code request}, {@code trade}, {@code transfer} or {@code operation}. */
    public long count(String kind) {
        return counts.getOrDefault(kind, 0L);
    }

    /** An entry of a shard's log. */
    void addResults(long stamp, Decoder entry) {
        ResultReader results = new ResultReader().wrap(entry);
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (kind == LaneRecord.REQUEST) {
                addRequest(stamp, results.request);
            } else if (kind == LaneRecord.TRADE) {
                Request taker = results.request;
                Trade trade = results.trade;
                add(
                        "trade",
                        stamp,
                        taker.account,
                        taker.order(),
                        pair(taker.pair),
                        trade.tradeSeq,
                        price(taker.pair, trade.price),
                        quantity(taker.pair, trade.quantity),
                        trade.makerAccount,
                        trade.makerOrder,
                        "",
                        "",
                        Words.of(taker.side));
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
                Transfer transfer = slice.transfer;
                boolean listed = transfer.asset < markets.listing().assets().size();
                add(
                        "transfer",
                        stamp,
                        transfer.account,
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        listed ? markets.asset(transfer.asset).name() : "asset " + transfer.asset,
                        listed ? markets.asset(transfer.asset).text(transfer.units) : transfer.units,
                        transfer.units < 0 ? "withdrawal" : "deposit");
            } else if (kind == LaneRecord.OPERATION) {
                add(
                        "operation",
                        stamp,
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        "",
                        Words.of(slice.operated().operation().kind()) + " by "
                                + slice.operated().keyId());
            }
        }
    }

    private void addRequest(long stamp, Request request) {
        add(
                "request",
                stamp,
                request.account,
                request.clientOrderId,
                pair(request.pair),
                "",
                price(request.pair, request.price),
                quantity(request.pair, request.quantity),
                "",
                "",
                "",
                "",
                Words.of(request.action));
    }

    /** A pair whose listing is itself lost has no name, and its amounts are given in ticks and lots. */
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

    private void add(String kind, long stamp, Object... fields) {
        counts.merge(kind, 1L, Long::sum);
        rows.add(kind + "," + Manifest.timeOf(stamp) + ","
                + Arrays.stream(fields).map(String::valueOf).collect(Collectors.joining(",")));
    }
}
