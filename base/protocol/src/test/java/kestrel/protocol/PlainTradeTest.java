package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import kestrel.protocol.client.ReportWriter;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlainTradeTest {
    private int shortcuts;

    @Property(tries = 500)
    void theShortcutGivesAClientTheSameBytes(@ForAll long seed) {
        Random random = new Random(seed);
        Encoder entry = sweeps(random, 1 + random.nextInt(60), random.nextBoolean() ? 20 : 63);
        // What follows an entry in its array looks like its last maker's end.
        Encoder array = new Encoder().raw(entry);
        new ResultWriter().wrap(array).done(Subject.MAKER, Side.BUY, Outcome.FILLED, 0);
        byte[] bytes = Arrays.copyOf(array.array(), entry.size() + random.nextInt(150));

        assertThat(reports(bytes, entry.size(), true)).isEqualTo(reports(bytes, entry.size(), false));
    }

    @Example
    void mostTradesOfASweepTakeTheShortcut() {
        Encoder entry = sweeps(new Random(1), 1000, 20);

        reports(entry.array(), entry.size(), true);

        assertThat(shortcuts).isBetween(600, 900);
    }

    /** The frame for the even accounts. */
    private byte[] reports(byte[] entry, int length, boolean withShortcut) {
        Encoder frame = new Encoder(0);
        ReportWriter writer = new ReportWriter();
        writer.start(1, 2, 3, 4, frame);
        ResultReader in = new ResultReader().wrap(new Decoder().wrap(entry, 0, length));
        while (in.hasNext()) {
            if (withShortcut && in.nextPlainTrade()) {
                shortcuts++;
                if (in.request.account % 2 == 0) {
                    writer.plainTradeForTaker(in);
                }
                if (in.plainTrade.makerAccount % 2 == 0) {
                    writer.plainTradeForMaker(in);
                }
                continue;
            }
            LaneRecord kind = in.next();
            if (kind != LaneRecord.DONE && in.request.account % 2 == 0) {
                writer.forRequester(kind, in);
            }
            if (kind != LaneRecord.REQUEST && in.trade.makerAccount % 2 == 0) {
                writer.forMaker(kind, in);
            }
        }
        return frame.toArray();
    }

    private static Encoder sweeps(Random random, int trades, int bits) {
        Encoder out = new Encoder();
        ResultWriter writer = new ResultWriter().wrap(out);
        Request taker = new Request();
        for (int i = 0; i < trades; i++) {
            boolean isFirst = i == 0 || isRare(random);
            if (isFirst) {
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                taker.limit(
                        number(random, bits),
                        i,
                        i % 3,
                        side,
                        TimeInForce.IOC,
                        number(random, bits),
                        number(random, bits));
                writer.request(taker, i + 1L);
            }
            Trade trade = trade(random, isFirst, bits);
            if (isRare(random)) {
                writer.orderState(new OrderState("label", 1, 2, 3, 4));
            }
            writer.trade(trade);
            if (trade.totals.makerFilled == trade.makerTotal) {
                writer.done(Subject.MAKER, taker.side.opposite(), Outcome.FILLED, 0);
            }
        }
        return out;
    }

    private static Trade trade(Random random, boolean isFirst, int bits) {
        Trade trade = new Trade();
        trade.tradeSeq = number(random, bits);
        trade.makerAccount = number(random, bits);
        trade.makerOrder = number(random, bits);
        trade.makerPostOnly = random.nextBoolean();
        trade.makerIsLevel = isRare(random);
        trade.makerRates = isRare(random) ? 1 : FeeRates.OF_PAIR;
        trade.rebate = trade.makerRates;
        trade.price = number(random, bits / 2);
        trade.quantity = 1 + number(random, bits / 2);
        trade.makerFee = number(random, bits);
        trade.takerFee = number(random, bits);
        trade.takerReleased = number(random, bits);
        long makerFilled = trade.quantity + (isRare(random) ? 1 : 0);
        trade.makerTotal = makerFilled + (isRare(random) ? 1 : 0);
        trade.totals.set(makerFilled, number(random, bits), trade.quantity + (isFirst ? 0 : 5), number(random, bits));
        return trade;
    }

    private static boolean isRare(Random random) {
        return random.nextInt(20) == 0;
    }

    private static long number(Random random, int bits) {
        return random.nextLong() >>> (Long.SIZE - 1 - random.nextInt(bits));
    }
}
