package kestrel.web;

import java.math.BigDecimal;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.client.Markets;
import kestrel.history.Candle;
import kestrel.history.MarketPage;

/** A candle in decimals, which can therefore span a relisting. The value is in the quote asset. */
record DecimalCandle(
        long startMicros,
        BigDecimal open,
        BigDecimal high,
        BigDecimal low,
        BigDecimal close,
        BigDecimal volume,
        BigDecimal value,
        long trades) {
    /** One pair's candles by their start, from the rows of its listings, oldest first. */
    static NavigableMap<Long, DecimalCandle> of(List<MarketPage.Rows> listings, Markets markets) {
        NavigableMap<Long, DecimalCandle> candles = new TreeMap<>();
        for (MarketPage.Rows rows : listings) {
            BigDecimal tick = markets.tickSize(rows.pair()).size();
            BigDecimal lot = markets.lotSize(rows.pair()).size();
            rows.candles()
                    .forEach(candle -> candles.merge(candle.startMicros, of(candle, tick, lot), DecimalCandle::then));
        }
        return candles;
    }

    private static DecimalCandle of(Candle candle, BigDecimal tick, BigDecimal lot) {
        return new DecimalCandle(
                candle.startMicros,
                tick.multiply(BigDecimal.valueOf(candle.open)),
                tick.multiply(BigDecimal.valueOf(candle.high)),
                tick.multiply(BigDecimal.valueOf(candle.low)),
                tick.multiply(BigDecimal.valueOf(candle.close)),
                lot.multiply(new BigDecimal(candle.lots())),
                lot.multiply(tick).multiply(new BigDecimal(candle.value())),
                candle.trades);
    }

    static Json write(String name, BigDecimal amount, Json out) {
        return out.text(name, amount.stripTrailingZeros().toPlainString());
    }

    Json write(Json out) {
        write("close", close, writeFigures(out.number("start_us", startMicros)));
        return out;
    }

    /** All but its start and its close. */
    Json writeFigures(Json out) {
        write("low", low, write("high", high, write("open", open, out)));
        return write("value", value, write("volume", volume, out)).number("trades", trades);
    }

    DecimalCandle startingAt(long micros) {
        return new DecimalCandle(micros, open, high, low, close, volume, value, trades);
    }

    private DecimalCandle then(DecimalCandle later) {
        return new DecimalCandle(
                startMicros,
                open,
                high.max(later.high),
                low.min(later.low),
                later.close,
                volume.add(later.volume),
                value.add(later.value),
                trades + later.trades);
    }
}
