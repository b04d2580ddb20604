package kestrel.cli.read;

import kestrel.audit.Ledger;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.cluster.Progress;
import kestrel.history.Search;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "ledger",
        description =
                "Waits for settlement, then prints the ledger's postings as CSV. Those of one record sum to zero for each asset.")
public final class LedgerCommand implements Runnable {
    private static final String HEADER =
            "record,time_us,kind,account,asset,amount,pair,trade_seq,history,reference,key,uncross,id,rebooked";

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PeriodOptions period = new PeriodOptions();

    private long records;

    @Override
    public void run() {
        Search wanted = period.limit(Search.of(Search.Topic.ACCOUNT, 0, 0));
        try (Ledger ledger = new Ledger(dir.open().spec(), wanted.toStamp());
                CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("postings", 0))) {
            Columns columns = new Columns(ledger.listing(), out);
            ledger.forEachRecord((stamp, kind, record) -> {
                records++;
                long time = record.timeStamp(stamp);
                if (time >= wanted.fromStamp() && time < wanted.toStamp()) {
                    record.postings((account, asset, units) -> {
                        String name = Columns.kindOf(kind, record, account, asset, units);
                        out.number(records)
                                .number(record.timeMicros(stamp))
                                .text(name)
                                .number(account);
                        columns.assetAndAmount(asset, units);
                        columns.trade(kind, record);
                        columns.history(stamp, kind, record);
                        columns.reference(kind, record);
                        columns.key(kind, record);
                        columns.uncross(kind, record);
                        columns.id(stamp, kind, record).endRow();
                    });
                }
            });
        }
    }
}
