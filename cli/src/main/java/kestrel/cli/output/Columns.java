package kestrel.cli.output;

import java.util.List;
import kestrel.client.Step;
import kestrel.protocol.Conditions;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Stamp;
import kestrel.protocol.TransferId;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.RecordIds;
import kestrel.protocol.operate.ReverseTrade;

/** Writes the venue's ids and whole numbers as the names and decimal amounts that they stand for. */
public final class Columns {
    public static final String AFTER_TYPE = "stop_limit_price,trail,trail_bps,display_quantity";
    public static final String CONDITIONS = "stop_price,type," + AFTER_TYPE;

    private final Listing listing;
    private final List<Step> ticks;
    private final List<Step> lots;
    private final List<Step> units;
    private final CsvOutput out;

    public Columns(Listing listing, CsvOutput out) {
        this.listing = listing;
        this.out = out;
        ticks = Step.ticks(listing);
        lots = Step.lots(listing);
        units = Step.units(listing);
    }

    /** What users call a record of the ledger. */
    public static String kindOf(LedgerRecord kind, LedgerReader record) {
        return switch (kind) {
            case TRADE -> "trade";
            case TRANSFER -> record.transfer.units > 0 ? "deposit" : "withdrawal";
            case PAIR -> "pair";
            case OPERATION -> Words.of(record.operated().operation().kind());
        };
    }

    /** The same for one of its postings. A rebate's are the only ones of a trade that go against the flow of their asset. */
    public static String kindOf(LedgerRecord kind, LedgerReader record, long account, int asset, long units) {
        LedgerTrade trade = record.trade;
        boolean isRebate = kind == LedgerRecord.TRADE
                && asset == trade.receivedAsset(trade.takerSide)
                && account == (units < 0 ? Listing.FEE_ACCOUNT : trade.makerAccount);
        return isRebate ? "rebate" : kindOf(kind, record);
    }

    public CsvOutput pair(int pair) {
        return out.text(listing.pairs().get(pair).name());
    }

    /** The columns of {@link #CONDITIONS}. All are empty for an order that has none. */
    public CsvOutput conditions(int pair, OrderState order) {
        Conditions conditions = order.conditions();
        price(pair, conditions.stopPrice()).text(conditions.isNone() ? "" : Words.of(order.type()));
        return afterType(pair, conditions);
    }

    /** The columns of {@link #AFTER_TYPE}. */
    public CsvOutput afterType(int pair, Conditions conditions) {
        price(pair, conditions.stopLimitPrice());
        price(pair, conditions.trail());
        var _ = conditions.trailBps() == 0 ? out.empty() : out.number(conditions.trailBps());
        return conditions.displayLots() == 0 ? out.empty() : quantity(pair, conditions.displayLots());
    }

    /** Two columns. Each is empty for zero, as a market order has no price and a buy by amount no quantity. */
    public CsvOutput priceAndQuantity(int pair, long price, long quantity) {
        price(pair, price);
        return quantity == 0 ? out.empty() : quantity(pair, quantity);
    }

    /** Empty for zero. */
    public CsvOutput price(int pair, long count) {
        return count == 0 ? out.empty() : out.multiple(count, ticks.get(pair));
    }

    public CsvOutput quantity(int pair, long count) {
        return out.multiple(count, lots.get(pair));
    }

    public CsvOutput asset(int asset) {
        return out.text(listing.assets().get(asset).name());
    }

    /** Two columns. */
    public CsvOutput assetAndAmount(int asset, long count) {
        asset(asset);
        return amount(asset, count);
    }

    public CsvOutput amount(int asset, long count) {
        return out.multiple(count, units.get(asset));
    }

    /** The history that a trade of this time belongs to. */
    public CsvOutput history(long timeMicros) {
        return out.number(listing.historyAt(timeMicros));
    }

    /** The history of the trade that a record is, or reverses. */
    public CsvOutput history(long stamp, LedgerRecord kind, LedgerReader record) {
        if (kind == LedgerRecord.TRADE) {
            return history(record.timeMicros(stamp));
        }
        return kind == LedgerRecord.OPERATION && record.operated().operation() instanceof ReverseTrade reversal
                ? history(
                        reversal.match() == null
                                ? Stamp.micros(stamp)
                                : reversal.match().timeMicros())
                : out.empty();
    }

    /** Of a deposit or withdrawal: its sender's reference, or the id of its batch. */
    public CsvOutput reference(LedgerRecord kind, LedgerReader record) {
        String reference = kind == LedgerRecord.TRANSFER ? record.transfer.reference : "";
        return reference.isEmpty() ? out.empty() : out.anyText(reference);
    }

    /** Whether an uncross made the trade that a record is, or reverses. Both its sides then paid the maker's fee. */
    public CsvOutput uncross(LedgerRecord kind, LedgerReader record) {
        ReverseTrade reversal = record.reversal();
        ReverseTrade.Match match = reversal == null ? null : reversal.match();
        if (kind != LedgerRecord.TRADE && match == null) {
            return out.empty();
        }
        return out.text(Boolean.toString(match == null ? record.trade.inUncross : match.inUncross()));
    }

    /** Two columns: a record's id in the post-trade feed and, for a transfer, whether it books a payout that a restore undid. */
    public CsvOutput id(long stamp, LedgerRecord kind, LedgerReader record) {
        if (kind == LedgerRecord.TRANSFER) {
            TransferId id = record.transfer.id;
            return (id == null ? out.empty() : out.text(id.toString()))
                    .text(Boolean.toString(record.transfer.rebooked));
        }
        long timeMicros = record.timeMicros(stamp);
        ReverseTrade reversal = record.reversal();
        if (kind == LedgerRecord.TRADE) {
            out.text(RecordIds.ofTrade(listing, timeMicros, record.trade.pair, record.trade.tradeSeq));
        } else if (reversal != null) {
            out.text(RecordIds.ofReversal(listing, timeMicros, reversal));
        } else {
            out.empty();
        }
        return out.empty();
    }

    /** The key that sent a deposit or withdrawal, or that reversed a trade. */
    public CsvOutput key(LedgerRecord kind, LedgerReader record) {
        String keyId = switch (kind) {
            case TRANSFER -> record.transfer.keyId;
            case OPERATION -> record.operated().keyId();
            case TRADE, PAIR -> "";
        };
        return keyId.isEmpty() ? out.empty() : out.anyText(keyId);
    }

    /** Two columns: the pair and number of the trade that a record is, or reverses. */
    public CsvOutput trade(LedgerRecord kind, LedgerReader record) {
        if (kind == LedgerRecord.TRADE) {
            return pair(record.trade.pair).number(record.trade.tradeSeq);
        }
        return kind == LedgerRecord.OPERATION && record.operated().operation() instanceof ReverseTrade reversal
                ? pair(reversal.pair()).number(reversal.tradeSeq())
                : out.empty(2);
    }
}
