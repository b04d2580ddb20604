package kestrel.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LedgerFormatTest {
    private static final Pair PAIR = new Pair(300, "A-B", 1, 0, 10, 3, 0, 0, 1000, 4);

    @Property(tries = 50)
    void tradesSurviveTheTripAndTheirPostingsBalance(@ForAll long seed) {
        List<LedgerTrade> trades = trades(new Random(seed));
        Encoder out = new Encoder();
        LedgerWriter writer = new LedgerWriter().wrap(out, 200);
        trades.forEach(writer::trade);

        LedgerReader in = new LedgerReader().wrap(new Decoder().wrap(out));
        assertThat(in.lane()).isEqualTo(200);
        for (LedgerTrade trade : trades) {
            assertThat(in.next()).isEqualTo(LedgerRecord.TRADE);
            assertThat(in.trade).usingRecursiveComparison().isEqualTo(trade);
            long[] sums = new long[2];
            in.postings((account, asset, units) -> {
                assertThat(units).isNotZero();
                sums[asset] += units;
            });
            assertThat(sums).containsOnly(0);
        }
        assertThat(in.hasNext()).isFalse();
    }

    @Example
    void listingsAndTransfersSurviveTheTrip() {
        Encoder out = new Encoder();
        LedgerWriter writer = new LedgerWriter().wrap(out, 40);
        assertThat(out.isEmpty()).isTrue();
        writer.pair(PAIR);
        writer.transfer(new Transfer().set(7, 1, 25));

        LedgerReader in = new LedgerReader().wrap(new Decoder().wrap(out));
        List<String> postings = new ArrayList<>();
        while (in.hasNext()) {
            LedgerRecord kind = in.next();
            in.postings((account, asset, units) -> postings.add(kind + " " + account + " " + asset + " " + units));
        }
        assertThat(in.pair()).isEqualTo(PAIR);
        assertThat(postings).containsExactly("TRANSFER -1 1 -25", "TRANSFER 7 1 25");
    }

    @Example
    void codesNeverChangeAndAFirstTradeCannotReferBack() {
        assertThat(LedgerRecord.values()).startsWith(LedgerRecord.TRADE, LedgerRecord.TRANSFER, LedgerRecord.PAIR);
        byte[] entry = {0, LedgerWriter.SAME_REQUEST, 1, 1, 1, 1, 1, 1, 1, 0, 0};
        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(new LedgerReader().wrap(Decoder.of(entry))::next);
    }

    private static List<LedgerTrade> trades(Random random) {
        List<LedgerTrade> trades = new ArrayList<>();
        Trade trade = new Trade();
        for (long pairSeq = 1; pairSeq <= 6; pairSeq++) {
            Side side = Side.values()[random.nextInt(2)];
            TimeInForce tif = TimeInForce.values()[random.nextInt(3)];
            Request taker = new Request().limit(random.nextLong(1, 1L << 62), pairSeq, PAIR.id(), side, tif, 90, 70);
            taker.market = random.nextBoolean();
            for (int left = random.nextInt(4); left > 0; left--) {
                trade.tradeSeq++;
                trade.makerAccount = random.nextLong(1, 1L << 62);
                trade.makerOrder = random.nextLong(1, Long.MAX_VALUE);
                trade.makerTotal = random.nextLong(3, 1_000);
                trade.makerPostOnly = random.nextBoolean();
                trade.price = random.nextLong(4, 1_000);
                trade.quantity = random.nextLong(1, 3);
                trade.makerFee = random.nextLong(11);
                trade.takerFee = random.nextLong(11);
                long makerFilled = trade.quantity + random.nextInt(2);
                long takerFilled = trade.quantity + random.nextInt(2);
                if (random.nextInt(4) == 0) {
                    trade.totals.set(0, 0, 0, 0);
                } else {
                    trade.totals.set(makerFilled, makerFilled * trade.price, takerFilled, takerFilled * trade.price);
                }
                trades.add(new LedgerTrade().set(PAIR, taker, pairSeq, trade));
            }
        }
        trade.tradeSeq++;
        trade.price = 5;
        trade.quantity = 1;
        trade.totals.set(1, 5, 3, 0);
        trades.add(new LedgerTrade().set(PAIR, new Request().replace(1, 9, PAIR.id(), 8, 5, 1), 7, trade));
        return trades;
    }
}
