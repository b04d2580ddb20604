package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.TradeExtract;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentTradesTest {
    private final RecentTrades recent = new RecentTrades();

    @Test
    void keepsTheTradesAndTheRequestsThatCausedThem() {
        assertThat(records(1, entry(1, 2))).containsExactly("REQUEST 7 0", "TRADE 7 1", "TRADE 7 2");
        assertThat(records(2, entry(2, 0))).isEmpty();
    }

    @Test
    void doesNotDecodeWhatTheShardHasNoted() {
        note(1, 1);
        note(2, 0);
        Encoder unreadable = new Encoder().i64(0);

        assertThat(records(1, unreadable)).containsExactly("REQUEST 7 0", "TRADE 7 1");
        assertThat(records(2, unreadable)).isEmpty();
    }

    /** Entries come before the first noted, are dropped for their number or their size, or have yet to be regenerated. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void givesEveryEntryTheSameTradesWhateverItHasKept(int size) {
        for (int stamp = 100; stamp < 5_000; stamp++) {
            note(stamp, stamp % 3 * size);
        }

        for (int stamp = 1; stamp < 5_100; stamp++) {
            Encoder entry = entry(stamp, stamp % 3 * size);
            Decoder payload = new Decoder().wrap(entry);
            recent.narrow(stamp, payload);
            assertThat(new Encoder().raw(payload).toArray())
                    .isEqualTo(extract(entry).toArray());
        }
    }

    private void note(long stamp, int trades) {
        recent.add(stamp, new Decoder().wrap(extract(entry(stamp, trades))));
    }

    private static Encoder extract(Encoder entry) {
        return new TradeExtract().of(new Decoder().wrap(entry)).bytes();
    }

    /** Account 6 rests, and then account 7 trades before it rests too. */
    private static Encoder entry(long id, int trades) {
        Encoder entry = new Encoder();
        ResultWriter writer = new ResultWriter().wrap(entry);
        Trade trade = new Trade();
        for (int account = 6; account <= 7; account++) {
            writer.request(new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, 100, 500), account);
            while (account == 7 && trade.tradeSeq++ < trades) {
                writer.trade(trade);
            }
            writer.resting(5, 0);
        }
        return entry;
    }

    private List<String> records(long stamp, Encoder entry) {
        Decoder payload = new Decoder().wrap(entry);
        recent.narrow(stamp, payload);
        List<String> records = new ArrayList<>();
        for (ResultReader reader = new ResultReader().wrap(payload); reader.hasNext(); ) {
            records.add(reader.next() + " " + reader.request.account + " " + reader.trade.tradeSeq);
        }
        return records;
    }
}
