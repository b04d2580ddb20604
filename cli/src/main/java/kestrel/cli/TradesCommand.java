package kestrel.cli;

import java.util.List;
import kestrel.audit.Ledger;
import kestrel.client.Step;
import kestrel.cluster.Progress;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "trades", description = "Waits for settlement, then prints the ledger's trades as CSV.")
final class TradesCommand implements Runnable {
    private static final String HEADER = "pair,trade_seq,maker_account,maker_order,taker_account,taker_order,"
            + "price,quantity,time_us,taker_side,maker_fee,taker_fee";

    @Mixin
    DirOption dir = new DirOption();

    @Override
    public void run() {
        try (Ledger ledger = new Ledger(dir.open().spec())) {
            print(ledger);
        }
    }

    private static void print(Ledger ledger) {
        Listing listing = ledger.listing();
        List<Step> ticks = Step.ticks(listing);
        List<Step> lots = Step.lots(listing);
        List<Step> units = Step.units(listing);
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("trades", 0))) {
            ledger.forEachTrade((timeMicros, trade) -> {
                Pair pair = listing.pairs().get(trade.pair);
                out.text(pair.name())
                        .number(trade.tradeSeq)
                        .number(trade.makerAccount)
                        .number(trade.makerOrder)
                        .number(trade.takerAccount)
                        .number(trade.takerOrder)
                        .multiple(trade.price, ticks.get(trade.pair))
                        .multiple(trade.quantity, lots.get(trade.pair))
                        .number(timeMicros)
                        .text(Words.of(trade.takerSide))
                        .multiple(trade.makerFee, units.get(pair.paidAsset(trade.takerSide)))
                        .multiple(trade.takerFee, units.get(pair.receivedAsset(trade.takerSide)))
                        .endRow();
            });
        }
    }
}
