package kestrel.web;

import java.math.BigDecimal;
import java.util.List;
import kestrel.client.Markets;
import kestrel.history.MarketPage;
import kestrel.protocol.market.Print;
import org.jspecify.annotations.Nullable;

/**
 * A pair's last trade that stands, and its last 24 hours.
 *
 * @param lastPrice null if it never traded
 * @param day null if it has not traded in that time. Its start is left at zero, so that tickers are equal while their figures are
 */
record Ticker(
        String pair,
        @Nullable BigDecimal lastPrice,
        long lastMicros,
        long lastTradeSeq,
        @Nullable DecimalCandle day) {
    static Ticker of(String pair, List<MarketPage.Rows> listings, Markets markets) {
        DecimalCandle day = DecimalCandle.of(listings, markets).values().stream()
                .map(all -> all.startingAt(0))
                .findAny()
                .orElse(null);
        for (MarketPage.Rows rows : listings.reversed()) {
            if (!rows.trades().isEmpty()) {
                Print last = rows.trades().getLast();
                BigDecimal price = markets.tickSize(rows.pair()).size().multiply(BigDecimal.valueOf(last.price()));
                return new Ticker(pair, price, last.timeMicros(), last.tradeSeq(), day);
            }
        }
        return new Ticker(pair, null, 0, 0, day);
    }

    Json write(Json out) {
        out.object().text("pair", pair);
        if (lastPrice != null) {
            DecimalCandle.write("last_price", lastPrice, out)
                    .number("last_time_us", lastMicros)
                    .number("last_trade_seq", lastTradeSeq);
        }
        return (day != null
                        ? day.writeFigures(out)
                        : out.text("volume", "0").text("value", "0").number("trades", 0))
                .endObject();
    }
}
