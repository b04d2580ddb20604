package kestrel.cli.read;

import kestrel.audit.History;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.history.Search;
import kestrel.protocol.Listing;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.Operated;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "operations",
        description = "Prints what operators have done, and with which keys, as CSV from the ledger.")
public final class OperationsCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Override
    public void run() {
        Search search = period.limit(Search.of(Search.Topic.OPERATIONS, 0, 0));
        try (History history = Clients.history(dir.open())) {
            // Operators' actions are logged by the partition that has the fee account.
            History.Moment now = history.now(Accounts.range(Listing.FEE_ACCOUNT, Listing.FEE_ACCOUNT));
            try (CsvOutput out = CsvOutput.toStandardOutput("time_us,version,key,kind,detail")) {
                now.readLedger(
                        search,
                        page -> page.forEachRecord((stamp, kind, record) -> {
                            Operated done = record.operated();
                            out.number(Stamp.micros(stamp))
                                    .number(done.venueVersion())
                                    .text(done.keyId());
                            out.text(Columns.kindOf(kind, record))
                                    .quoted(done.operation().describe(now.listing()))
                                    .endRow();
                        }));
            }
        }
    }
}
