package kestrel.web;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Markets;
import kestrel.marketdata.MarketData;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.AuctionNews;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Indication;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Print;
import kestrel.protocol.market.PublicOrder;
import kestrel.protocol.market.Reversal;
import kestrel.protocol.market.Update;
import org.jspecify.annotations.Nullable;

/** Writes market data as JSON, and serves the reads of a pair's depth and recent trades. */
record Prices(MarketData data) {
    CompletableFuture<Calls.Body> depth(int pair, int levels) {
        return data.depth(pair, levels).thenApply(depth -> (markets, out) -> writeDepth(depth, markets, out));
    }

    /** Those that this gateway has seen, for as long as settlement may run 0.6.0, which has no market history. Takes all of a pair's listings, oldest first, since each trade has the terms of its own. */
    CompletableFuture<Calls.Body> trades(List<Pair> listings) {
        List<CompletableFuture<List<Print>>> parts =
                listings.stream().map(pair -> data.trades(pair.id())).toList();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> (markets, out) -> {
                    out.text("pair", listings.getLast().name()).name("trades").array();
                    int left =
                            parts.stream().mapToInt(part -> part.join().size()).sum();
                    for (int i = 0; i < parts.size(); i++) {
                        for (Print trade : parts.get(i).join()) {
                            if (left-- <= MarketData.RECENT_TRADES) {
                                writeTrade(listings.get(i).id(), trade, markets, out);
                            }
                        }
                    }
                    out.endArray();
                });
    }

    static Json message(Item item, Markets markets, Json out) {
        switch (item) {
            case Depth depth -> writeDepth(depth, markets, out.object().text("type", "depth"));
            case Update update -> writeUpdate(update, markets, out.object().text("type", "update"));
            case Reversal(int pair, long _, long timeMicros, Print trade) -> {
                out.object()
                        .text("type", "reversal")
                        .text("pair", markets.pair(pair).name())
                        .number("time_us", timeMicros);
                writeTrade(pair, trade, markets, out.name("trade"));
            }
            case OrderNews news -> writeOrders(news, markets, out.object().text("type", "orders"));
            case PairNews news -> Notices.write(news.notice(), markets, out);
            case AuctionNews(int pair, long seq, long timeMicros, PairState state, Auction auction) -> {
                out.object()
                        .text("type", "auction")
                        .text("pair", markets.pair(pair).name());
                out.number("seq", seq).number("time_us", timeMicros).word("state", state);
                writeAuction(pair, auction, markets, out);
            }
        }
        return out.endObject();
    }

    private static void writeDepth(Depth depth, Markets markets, Json out) {
        out.text("pair", markets.pair(depth.pair()).name())
                .word("state", depth.state())
                .number("history", depth.history())
                .number("seq", depth.seq())
                .number("time_us", depth.timeMicros());
        writeSide("bids", depth.pair(), depth.bids(), markets, out);
        writeSide("asks", depth.pair(), depth.asks(), markets, out);
        writeAuction(depth.pair(), depth.auction(), markets, out);
    }

    private static void writeAuction(int pair, Auction auction, Markets markets, Json out) {
        if (!auction.phase().collects()) {
            out.name("auction").literal("null");
            return;
        }
        Indication now = auction.indication();
        out.name("auction").object().word("phase", auction.phase());
        if (auction.endsAtMicros() != 0) {
            out.number("ends_at_us", auction.endsAtMicros());
        }
        if (now.price() != 0) {
            out.amount("price", now.price(), markets.tickSize(pair));
        }
        out.amount("volume", now.volume(), markets.lotSize(pair));
        out.amount("imbalance", Math.abs(now.imbalance()), markets.lotSize(pair));
        if (now.imbalance() != 0) {
            out.word("imbalance_side", now.imbalance() > 0 ? Side.BUY : Side.SELL);
        }
        out.endObject();
    }

    private static void writeUpdate(Update update, Markets markets, Json out) {
        int pair = update.pair();
        out.text("pair", markets.pair(pair).name()).number("previous_seq", update.previousSeq());
        out.number("seq", update.seq()).number("time_us", update.timeMicros());
        writeSide("bids", pair, update.bids(), markets, out);
        writeSide("asks", pair, update.asks(), markets, out);
        writeTrades(pair, update.trades(), markets, out);
        writeLevel(pair, update.bestBid(), markets, out.name("best_bid"));
        writeLevel(pair, update.bestAsk(), markets, out.name("best_ask"));
    }

    private static void writeOrders(OrderNews news, Markets markets, Json out) {
        out.text("pair", markets.pair(news.pair()).name())
                .number("seq", news.seq())
                .number("time_us", news.timeMicros());
        out.name("orders").array();
        for (PublicOrder order : news.orders()) {
            out.object().number("public_id", order.publicId()).word("side", order.side());
            Reports.writeTerms(news.pair(), order.price(), order.quantity(), markets, out);
            (order.tradeSeq() == 0 ? out : out.number("trade_seq", order.tradeSeq())).endObject();
        }
        out.endArray().flag("completes_book", news.completesBook());
    }

    private static void writeSide(String name, int pair, List<Level> levels, Markets markets, Json out) {
        out.name(name).array();
        levels.forEach(level -> writeLevel(pair, level, markets, out));
        out.endArray();
    }

    private static void writeLevel(int pair, @Nullable Level level, Markets markets, Json out) {
        if (level == null) {
            out.literal("null");
        } else {
            Reports.writeTerms(pair, level.price(), level.quantity(), markets, out.object());
            out.number("orders", level.orders()).endObject();
        }
    }

    private static void writeTrades(int pair, List<Print> trades, Markets markets, Json out) {
        out.name("trades").array();
        trades.forEach(trade -> writeTrade(pair, trade, markets, out));
        out.endArray();
    }

    static void writeTrade(int pair, Print trade, Markets markets, Json out) {
        out.object().number("trade_seq", trade.tradeSeq()).number("time_us", trade.timeMicros());
        out.number("history", markets.listing().historyAt(trade.timeMicros()));
        Reports.writeTerms(pair, trade.price(), trade.quantity(), markets, out);
        Reports.markReversed(trade.reversed(), out.word("taker_side", trade.takerSide()))
                .endObject();
    }
}
