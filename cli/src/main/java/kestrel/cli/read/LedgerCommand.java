package kestrel.cli.read;

import java.util.function.Consumer;
import kestrel.audit.History;
import kestrel.audit.Ledger;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.cluster.Progress;
import kestrel.history.Search;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerVisitor;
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
        Search wanted = period.limit(Search.feedOf(Accounts.all()));
        ClusterSpec spec = dir.open().spec();
        if (wanted.fromStamp() == 0) {
            try (Ledger ledger = new Ledger(spec, wanted.toStamp())) {
                print(ledger.listing(), wanted, ledger::forEachRecord);
            }
            return;
        }
        // A search passes over what precedes the period, which may be years, or have a gap.
        try (History history = new History(spec)) {
            History.Moment now = history.wholeBefore(wanted.toStamp(), Accounts.none());
            print(now.listing(), wanted, visitor -> now.readPostings(wanted, page -> page.forEachRecord(visitor)));
        }
    }

    private void print(Listing listing, Search wanted, Consumer<LedgerVisitor> source) {
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("postings", 0))) {
            Columns columns = new Columns(listing, out);
            source.accept((stamp, kind, record) -> {
                records++;
                if (record.timeStamp(stamp) < wanted.toStamp()) {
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
