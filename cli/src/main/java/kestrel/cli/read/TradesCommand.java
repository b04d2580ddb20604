package kestrel.cli.read;

import kestrel.audit.History;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.cluster.Progress;
import kestrel.history.Search;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "trades", description = "Waits for settlement, then prints the ledger's trades as CSV.")
public final class TradesCommand implements Runnable {
    private static final String HEADER = "pair,trade_seq,maker_account,maker_order,taker_account,taker_order,"
            + "price,quantity,time_us,taker_side,maker_fee,taker_fee,history,reversed,uncross";

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Override
    public void run() {
        Search search = period.limit(Search.feedOf(Accounts.all()));
        try (History history = new History(dir.open().spec())) {
            History.Moment now = history.wholeBefore(search.toStamp(), Accounts.none());
            boolean hasRebates = now.listing().standing().hasFeeClasses();
            try (CsvOutput out = CsvOutput.toStandardOutput(hasRebates ? HEADER + ",rebate" : HEADER)
                    .withProgress(new Progress("trades", 0))) {
                Columns columns = new Columns(now.listing(), out);
                now.readLedger(
                        search,
                        page -> page.forEachRecord((stamp, kind, record) -> {
                            if (kind == LedgerRecord.TRADE) {
                                print(record.timeMicros(stamp), record.trade, columns)
                                        .text(Boolean.toString(page.isReversed(record.trade)));
                                columns.uncross(kind, record);
                                if (hasRebates) {
                                    columns.amount(
                                            record.trade.receivedAsset(record.trade.takerSide), record.trade.rebate);
                                }
                                out.endRow();
                            }
                        }));
            }
        }
    }

    private static CsvOutput print(long timeMicros, LedgerTrade trade, Columns columns) {
        columns.pair(trade.pair)
                .number(trade.tradeSeq)
                .number(trade.makerAccount)
                .number(trade.makerOrder)
                .number(trade.takerAccount)
                .number(trade.takerOrder);
        columns.priceAndQuantity(trade.pair, trade.price, trade.quantity)
                .number(timeMicros)
                .text(Words.of(trade.takerSide));
        columns.amount(trade.receivedAsset(trade.takerSide.opposite()), trade.makerFee);
        columns.amount(trade.receivedAsset(trade.takerSide), trade.takerFee);
        return columns.history(timeMicros);
    }
}
