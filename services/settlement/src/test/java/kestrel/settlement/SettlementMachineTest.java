package kestrel.settlement;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import kestrel.state.PairRegistry;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SettlementMachineTest {
    private static final int SHARDS = 3;
    private static final int SHARD = 1;
    private static final int BASE = 4;
    private static final int QUOTE = 2;
    private static final long SELLER = 11;
    private static final long BUYER = 12;
    private static final Pair PAIR = new Pair(5, "A-B", BASE, QUOTE, 100, 2, 10, 20, 1000, SHARD);

    private final Memory memory = new Memory();
    private SettlementMachine machine = new SettlementMachine(memory, SHARDS);

    /** Leaves the seller resting 5 lots at 50. */
    @BeforeEach
    void openTheMarket() {
        transfers(lane -> {
            lane.pair(PAIR);
            lane.transfer(new Transfer().set(SELLER, BASE, 1_000));
            lane.transfer(new Transfer().set(BUYER, QUOTE, 5_000));
        });
        results(shard -> {
            shard.request(order(SELLER, SELL, 50, 5), 1);
            shard.resting(5, 0);
        });
    }

    @Test
    void aTradeMovesBothSidesAndTheFeesInOneEntry() {
        byte[] entry = buyThreeLots(2, 1);

        assertThat(new LedgerReader().wrap(Decoder.of(entry)).lane()).isEqualTo(SHARD);
        assertThat(postings(entry)).containsExactly("12 2 -300", "11 2 299", "0 2 1", "11 4 -300", "12 4 298", "0 4 2");
        assertThat(balances())
                .containsExactlyInAnyOrder("11 4 700", "11 2 299", "12 2 4700", "12 4 298", "0 2 1", "0 4 2");
        assertThat(machine.lastTradeSeq(PAIR.id())).isEqualTo(1);
    }

    @Test
    void underTheLatestRulesAnEntryIsPromptUnlessItsShardSaysThatItIsLate() {
        assertThat(new LedgerReader().wrap(Decoder.of(buyThreeLots(2, 1))).isPrompt())
                .isFalse();
        transfers(writer -> writer.beginRules(Rulebook.LATEST));

        for (boolean late : List.of(true, false)) {
            byte[] entry = results(shard -> {
                if (late) {
                    shard.late();
                }
                Trade trade = new Trade();
                trade.tradeSeq = machine.lastTradeSeq(PAIR.id()) + 1;
                trade.makerAccount = SELLER;
                trade.price = 50;
                trade.quantity = 1;
                shard.request(order(BUYER, BUY, 50, 1), trade.tradeSeq + 1);
                shard.trade(trade);
            });

            assertThat(new LedgerReader().wrap(Decoder.of(entry)).isPrompt()).isEqualTo(!late);
            assertThat(postings(entry)).contains("12 2 -100");
        }
    }

    @Test
    void locksAloneWriteNothingToTheLedger() {
        byte[] entry = results(shard -> {
            shard.request(new Request().cancel(SELLER, 2, PAIR.id(), 1), 2);
            shard.done(Subject.TARGET, SELL, Outcome.CANCELLED, 500);
            shard.done(Subject.REQUEST, BUY, Outcome.APPLIED, 0);
        });

        assertThat(entry).isEmpty();
        assertThat(balances()).containsExactlyInAnyOrder("11 4 1000", "12 2 5000");
    }

    @Test
    void aWithdrawalIsPostedAgainstTheOutsideWorld() {
        byte[] entry = transfers(lane -> lane.transfer(new Transfer().set(SELLER, BASE, -500)));

        assertThat(postings(entry)).containsExactly("-1 4 500", "11 4 -500");
        assertThat(machine.netDeposits(BASE)).isEqualTo(500);
        assertThat(machine.total(SELLER, BASE)).isEqualTo(500);
    }

    @Test
    void moreThanABalanceCannotBeWithdrawn() {
        assertStops(
                "account 11 would have a negative balance of asset 4",
                () -> transfers(lane -> lane.transfer(new Transfer().set(SELLER, BASE, -1_001))));
    }

    @Test
    void aMakerCannotPayMoreThanItHas() {
        transfers(lane -> lane.transfer(new Transfer().set(SELLER, BASE, -701)));
        assertStops("account 11 would have a negative balance of asset 4", () -> buyThreeLots(2, 1));
    }

    @Test
    void aGapInTradesStopsSettlement() {
        assertStops("trade_seq 2 where 1 is next", () -> buyThreeLots(2, 2));
    }

    @Test
    void aTradeGivenTwiceStopsSettlement() {
        buyThreeLots(2, 1);
        assertStops("trade_seq 1 where 2 is next", () -> buyThreeLots(3, 1));
    }

    @Test
    void aSnapshotTakenWhileSettlingReplaysToTheSameLedger() {
        MemoryImage image = new MemoryImage(memory, machine);
        byte[] entry = buyThreeLots(2, 1);
        List<String> balances = balances();

        Memory reloaded = new Memory();
        machine = new SettlementMachine(reloaded, SHARDS);
        image.restore(reloaded, machine);

        assertThat(buyThreeLots(2, 1)).isEqualTo(entry);
        assertThat(balances()).isEqualTo(balances);
    }

    @Test
    void aSnapshotWhoseBalancesDoNotAddUpIsNotLoaded() {
        Memory reloaded = new Memory();
        SettlementMachine copy = new SettlementMachine(reloaded, SHARDS);
        Encoder counters = new Encoder();
        Encoder saved = new Encoder();
        machine.save(saved);
        memory.startCapture(counters).sweep((array, page, words, offset) -> {
            long[] altered = Arrays.stream(words, offset, offset + LongArray.PAGE_WORDS)
                    .map(word -> word == 5_000 && array == 2 ? 5_001 : word)
                    .toArray();
            reloaded.loadPage(array, page, altered);
        });
        reloaded.finishLoad(new Decoder().wrap(counters));

        assertStops("accounts hold 5001 units of asset 2", () -> copy.load(new Decoder().wrap(saved)));
    }

    /** The audit compares them page for page. */
    @Test
    void aSnapshotThatKeptLocksApartLoadsAsTheStateThatAReplayReaches() {
        Memory old = new Memory();
        new Rules(old);
        PairRegistry pairs = new PairRegistry(old);
        RecordTable balances = old.newTable(2);
        List<LongArray> sums = List.of(old.newArray(), old.newArray());
        pairs.list(PAIR);
        pairs.nextPairSeq(PAIR.id());
        int seller = balances.insert(SELLER, BASE);
        balances.set(seller, 0, 500);
        balances.set(seller, 1, 500);
        balances.set(balances.insert(BUYER, QUOTE), 0, 5_000);
        sums.forEach(sum -> sum.set(BASE, 1_000));
        sums.forEach(sum -> sum.set(QUOTE, 5_000));
        Encoder saved = new Encoder();
        machine.save(saved);

        Memory reloaded = new Memory();
        SettlementMachine copy = new SettlementMachine(reloaded, SHARDS);
        new MemoryImage(old).restore(reloaded);
        copy.load(new Decoder().wrap(saved));

        assertThat(pages(reloaded)).isEqualTo(pages(memory));
    }

    private static List<String> pages(Memory of) {
        List<String> all = new ArrayList<>();
        of.startCapture(new Encoder())
                .sweep((array, page, words, offset) -> all.add(array + " " + page + " "
                        + Arrays.toString(Arrays.copyOfRange(words, offset, offset + LongArray.PAGE_WORDS))));
        return all.stream().sorted().toList();
    }

    private byte[] buyThreeLots(long pairSeq, long tradeSeq) {
        Trade trade = new Trade();
        trade.tradeSeq = tradeSeq;
        trade.makerAccount = SELLER;
        trade.makerOrder = 1;
        trade.makerTotal = 5;
        trade.price = 50;
        trade.quantity = 3;
        trade.makerFee = 1;
        trade.takerFee = 2;
        trade.takerReleased = 60;
        return results(shard -> {
            shard.request(order(BUYER, BUY, 60, 3), pairSeq);
            shard.trade(trade);
            shard.done(Subject.REQUEST, BUY, Outcome.FILLED, 0);
        });
    }

    private static Request order(long account, Side side, long price, long lots) {
        Request order = new Request().limit(account, 1, PAIR.id(), side, TimeInForce.GTC, price, lots);
        order.locked = PAIR.paid(side, price, lots);
        return order;
    }

    private byte[] transfers(Consumer<SliceWriter> script) {
        Encoder in = new Encoder();
        script.accept(new SliceWriter(in));
        return apply(SHARDS, in);
    }

    private byte[] results(Consumer<ResultWriter> script) {
        Encoder in = new Encoder();
        script.accept(new ResultWriter().wrap(in));
        return apply(SHARD, in);
    }

    private byte[] apply(int lane, Encoder in) {
        Encoder out = new Encoder();
        machine.apply(lane, 0, new Decoder().wrap(in), out);
        return out.toArray();
    }

    /** Each as "account asset total". */
    private List<String> balances() {
        List<String> all = new ArrayList<>();
        machine.forEachBalance((account, asset, total) -> all.add(account + " " + asset + " " + total));
        return all;
    }

    /** Each as "account asset units". */
    private static List<String> postings(byte[] entry) {
        List<String> all = new ArrayList<>();
        LedgerReader reader = new LedgerReader().wrap(Decoder.of(entry));
        while (reader.hasNext()) {
            reader.next();
            reader.postings((account, asset, units) -> all.add(account + " " + asset + " " + units));
        }
        return all;
    }

    private static void assertStops(String reason, Runnable action) {
        assertThatIllegalStateException().isThrownBy(action::run).withMessageContaining(reason);
    }
}
