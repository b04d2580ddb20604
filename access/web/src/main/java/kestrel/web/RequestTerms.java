package kestrel.web;

import java.util.stream.IntStream;
import kestrel.client.Markets;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;

/** Writes an accepted request for the feed of orders, in the fields that it is sent with. What the log does not have is left out. */
final class RequestTerms {
    private RequestTerms() {}

    static void write(Request request, Markets markets, Json out) {
        out.word("action", request.action);
        if (request.hasLots()) {
            Reports.writeAsked(request, request.pair, markets, out);
        }
        switch (request.action) {
            case NEW -> writeOrder(request, out);
            case CANCEL, REPLACE -> {
                out.number("target_client_order_id", request.target);
                if (request.isPostOnlyReplace()) {
                    out.word("tif", request.tif);
                }
            }
            case REMOVE -> {
                if (request.target >= 0) {
                    out.number("target_client_order_id", request.target);
                }
                out.word("removal", request.removal.asTold());
            }
            case QUOTE -> {
                writeLevels("bids", request, Side.BUY, markets, out);
                writeLevels("asks", request, Side.SELL, markets, out);
            }
            case PROTECT -> {
                if (!request.hasLots()) {
                    writeValue("value", request.quantity, request.pair, markets, out);
                }
                out.number("window_ms", request.get(OrderField.WINDOW_MILLIS));
            }
            case MASS_CANCEL -> throw new IllegalArgumentException("a shard's log has a mass cancel as removals");
        }
        if (request.validUntil() != 0) {
            out.number("valid_until", request.validUntil());
        }
        Reports.writeLabel(request.label().toString(), out);
    }

    private static void writeOrder(Request order, Json out) {
        RequestOptions options = order.options();
        out.word("type", order.type()).word("tif", order.tif);

        if (options.expiresAt() != 0) {
            out.number("expires_at", options.expiresAt());
        }
        if (options.selfTrade() != SelfTrade.CANCEL_TAKER) {
            out.word("self_trade", options.selfTrade());
        }
    }

    private static void writeValue(String name, long units, int pair, Markets markets, Json out) {
        out.amount(name, units, markets.unitSize(markets.pair(pair).quote()));
    }

    /** The log has a zero for a figure that was off the grid, and only the first levels of a side that had too many. */
    private static void writeLevels(String name, Request quote, Side side, Markets markets, Json out) {
        Ladder ladder = Ladder.of(quote);
        int count = ladder.count(side);
        if (count > Ladder.MAX_LEVELS
                || IntStream.range(0, count)
                        .anyMatch(at -> ladder.price(side, at) <= 0 || ladder.lots(side, at) <= 0)) {
            return;
        }
        out.name(name).array();
        for (int level = 0; level < count; level++) {
            out.array().amount(ladder.price(side, level), markets.tickSize(quote.pair));
            out.amount(ladder.lots(side, level), markets.lotSize(quote.pair)).endArray();
        }
        out.endArray();
    }
}
