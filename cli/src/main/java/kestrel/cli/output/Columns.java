package kestrel.cli;

import java.util.List;
import kestrel.client.Step;
import kestrel.protocol.Listing;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.operate.ReverseTrade;

/** Writes the venue's ids and whole numbers as the names and decimal amounts that they stand for. */
final class Columns {
    private final Listing listing;
    private final List<Step> ticks;
    private final List<Step> lots;
    private final List<Step> units;
    private final CsvOutput out;

    Columns(Listing listing, CsvOutput out) {
        this.listing = listing;
        this.out = out;
        ticks = Step.ticks(listing);
        lots = Step.lots(listing);
        units = Step.units(listing);
    }

    /** What users call a record of the ledger. */
    static String kindOf(LedgerRecord kind, LedgerReader record) {
        return switch (kind) {
            case TRADE -> "trade";
            case TRANSFER -> record.transfer.units > 0 ? "deposit" : "withdrawal";
            case PAIR -> "pair";
            case OPERATION -> Words.of(record.operated().operation().kind());
        };
    }

    CsvOutput pair(int pair) {
        return out.text(listing.pairs().get(pair).name());
    }

    /** Two columns. A price of zero, as a market order has, is left empty. */
    CsvOutput priceAndQuantity(int pair, long price, long quantity) {
        return (price == 0 ? out.empty() : out.multiple(price, ticks.get(pair))).multiple(quantity, lots.get(pair));
    }

    /** Two columns. */
    CsvOutput assetAndAmount(int asset, long count) {
        out.text(listing.assets().get(asset).name());
        return amount(asset, count);
    }

    CsvOutput amount(int asset, long count) {
        return out.multiple(count, units.get(asset));
    }

    /** Two columns: the pair and number of the trade that a record is, or reverses. */
    CsvOutput trade(LedgerRecord kind, LedgerReader record) {
        if (kind == LedgerRecord.TRADE) {
            return pair(record.trade.pair).number(record.trade.tradeSeq);
        }
        return kind == LedgerRecord.OPERATION && record.operated().operation() instanceof ReverseTrade reversal
                ? pair(reversal.pair()).number(reversal.tradeSeq())
                : out.empty(2);
    }
}
