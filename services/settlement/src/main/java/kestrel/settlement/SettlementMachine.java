package kestrel.settlement;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.DerivedMachine;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;

/**
 * Moves the balances of record by the lanes' merged logs, and writes the ledger. It trusts none of its input: a gap or
 * a repeat in a pair's trades, a negative balance or money that does not add up stops it.
 *
 * <p>A lock changes no balance's total, so of a shard's entry only the trades count. It may be given the whole entry or
 * its {@link kestrel.protocol.TradeExtract}, and an entry without trades may be left out.
 */
public final class SettlementMachine implements DerivedMachine {
    private final int transferLane;
    private final Rules rules;
    private final PairRegistry pairs;
    private final Balances balances;
    private final PostingSink settle;
    private final SliceReader slice = new SliceReader();
    private final ResultReader results = new ResultReader();
    private final LedgerWriter ledger = new LedgerWriter();
    private final LedgerTrade settled = new LedgerTrade();

    public SettlementMachine(Memory memory, int shards) {
        transferLane = shards;
        rules = new Rules(memory);
        pairs = new PairRegistry(memory);
        balances = new Balances(memory);
        settle = balances::post;
    }

    @Override
    public void apply(int source, long stamp, Decoder in, Encoder out) {
        applyInRun(source, stamp, in, out);
        finishRun();
    }

    @Override
    public void applyInRun(int source, long stamp, Decoder in, Encoder out) {
        ledger.wrap(out, source);
        if (source == transferLane) {
            applyTransfers(in);
        } else {
            applyResults(in);
        }
    }

    @Override
    public void finishRun() {
        balances.flush();
    }

    @Override
    public void save(Encoder out) {
        pairs.save(out);
        out.varint(balances.assetLimit());
    }

    @Override
    public void load(Decoder in) {
        pairs.load(in);
        pairs.forgetPairSeqs();
        balances.recount(in.count());
    }

    public List<Pair> pairs() {
        return pairs.all();
    }

    public long lastTradeSeq(int pair) {
        return pairs.lastTradeSeq(pair);
    }

    /** Every asset that was ever deposited has an id below this. */
    public int assetLimit() {
        return balances.assetLimit();
    }

    /** The running sum of all accounts' units. */
    public long held(int asset) {
        return balances.held(asset);
    }

    /** Deposits minus withdrawals, in units. */
    public long netDeposits(int asset) {
        return balances.netDeposits(asset);
    }

    /** Locked money included. */
    public long total(long account, int asset) {
        return balances.total(account, asset);
    }

    /** Every balance that was ever used, in no particular order. */
    public void forEachBalance(BalanceVisitor visitor) {
        balances.forEach(visitor);
    }

    private void applyTransfers(Decoder in) {
        rules.begin(slice.wrap(in).rules());
        while (slice.hasNext()) {
            switch (slice.next()) {
                case TRANSFER -> {
                    Transfer transfer = slice.transfer;
                    balances.transfer(transfer.account, transfer.asset, transfer.units);
                    ledger.transfer(transfer);
                }
                case OPERATION -> {
                    slice.operated().operation().postings(settle);
                    ledger.operation(slice.operated());
                }
                case PAIR -> {
                    pairs.list(slice.pair());
                    ledger.pair(slice.pair());
                }
                default -> throw Invariant.broken("the transfer lane holds only transfers, listings and operations");
            }
        }
    }

    private void applyResults(Decoder in) {
        if (!results.wrap(in).isLate() && rules.markLateResults()) {
            ledger.markPrompt();
        }
        while (results.hasNext()) {
            if (results.next() == LaneRecord.TRADE) {
                applyTrade(results.request, results.trade);
            }
        }
    }

    private void applyTrade(Request taker, Trade trade) {
        long next = pairs.nextTradeSeq(taker.pair);
        if (trade.tradeSeq != next) {
            throw Invariant.broken(
                    "pair %d has trade_seq %d where %d is next".formatted(taker.pair, trade.tradeSeq, next));
        }
        settled.set(pairs.get(taker.pair), taker, results.pairSeq, trade);
        Invariant.check(
                trade.price > 0
                        && trade.quantity > 0
                        && isPartOf(settled.fee(Side.BUY), settled.baseUnits)
                        && isPartOf(settled.fee(Side.SELL), settled.quoteUnits)
                        && isPartOf(settled.rebate, settled.takerFee),
                "a trade's amounts are positive, and its fees are within them");
        settled.postings(settle);
        balances.checkConserved(settled.base);
        balances.checkConserved(settled.quote);
        ledger.trade(settled);
    }

    private static boolean isPartOf(long fee, long received) {
        return fee >= 0 && fee <= received;
    }
}
