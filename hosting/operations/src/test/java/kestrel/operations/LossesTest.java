package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.node.Machines;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LossesTest {
    @Test
    void aPromotionNamesEachOrderWhoseCancelItLost() {
        Encoder slice = new Encoder();
        SliceWriter writer = new SliceWriter(slice);
        writer.request(new Request().cancel(1, 5, 0, 6));
        writer.request(new Request().remove(1, 0, 7, Removal.DISCONNECT));
        Losses losses = new Losses(new Listing(1, 1, List.of(), List.of()), true);

        losses.addSlice(1 << 20, new Decoder().wrap(slice));

        int target = List.of(Losses.HEADER.split(",")).indexOf("target_client_order_id");
        assertThat(losses.rows()).extracting(row -> row.get(target)).containsExactly(6L, 7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRestOfASweepThatBeganBeforeTheCutIsNotLost(boolean byTheShardsLogAlone) {
        BegunWork kept = new BegunWork();
        kept.finish(amidASweep(), 99);
        DerivedMachine old = amidASweep();
        Losses losses = new Losses(new Listing(1, 1, List.of(), List.of()), true);

        Losses all = new Losses(new Listing(1, 1, List.of(), List.of()), true);
        for (int micros = 2; micros < 30; micros++) {
            Encoder slice = new Encoder();
            if (micros == 2) {
                new SliceWriter(slice).request(order(3, Side.BUY, 1, 1));
            } else {
                new SliceWriter(slice).resume();
            }
            Encoder results = new Encoder();
            old.apply(0, Stamp.at(micros), new Decoder().wrap(slice), results);
            if (byTheShardsLogAlone) {
                losses.addResults(Stamp.at(micros), new Decoder().wrap(results), kept);
            } else {
                losses.addTrades(Stamp.at(micros), new Decoder().wrap(results), kept);
            }
            all.addTrades(Stamp.at(micros), new Decoder().wrap(results), new BegunWork());
        }

        assertThat(all.count("trade")).isGreaterThan(1);
        assertThat(losses.count("request")).isEqualTo(byTheShardsLogAlone ? 1 : 0);
        assertThat(losses.count("trade")).isEqualTo(1);
    }

    /** Ten lots were on offer, and an order has begun to take nine. */
    private static DerivedMachine amidASweep() {
        DerivedMachine shard = Machines.derived(new Memory(), 0, 1, 2);
        Encoder slice = new Encoder();
        SliceWriter writer = new SliceWriter(slice);
        writer.beginRules(Rulebook.LATEST);
        writer.pair(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0), 1);
        for (int id = 1; id <= 10; id++) {
            writer.request(order(1, Side.SELL, id, 1));
        }
        writer.request(order(2, Side.BUY, 1, 9));
        shard.apply(0, Stamp.at(1), new Decoder().wrap(slice), new Encoder());
        return shard;
    }

    private static Request order(long account, Side side, long id, long lots) {
        Request order = new Request().limit(account, id, 0, side, TimeInForce.GTC, 1, lots);
        order.locked = lots;
        return order;
    }

    @ParameterizedTest
    @CsvSource({"MASS_CANCEL, 1", "OPERATOR, 1", "EXPIRY_TIMER, 0", "DISCONNECT, 0"})
    void removalsThatTimeAloneBringsAreNoPartOfTheLoss(Removal why, int rows) {
        Encoder slice = new Encoder();
        new SliceWriter(slice).request(new Request().remove(1, 0, 7, why));
        Losses losses = new Losses(new Listing(1, 1, List.of(), List.of()));

        losses.addSlice(1 << 20, new Decoder().wrap(slice));

        assertThat(losses.rows()).hasSize(rows);
    }
}
