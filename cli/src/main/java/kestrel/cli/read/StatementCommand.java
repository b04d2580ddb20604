package kestrel.cli.read;

import java.util.Map;
import java.util.TreeMap;
import kestrel.audit.History;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Listing;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "statement",
        description = "Prints an account's opening balances, postings and closing balances for a period, as CSV.")
public final class StatementCommand implements Runnable {
    private static final String HEADER =
            "time_us,kind,asset,amount,balance,pair,trade_seq,client_order_id,side,price,quantity,fee,history,reference,key,uncross";
    private static final int DETAIL_COLUMNS = 5;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Option(names = "--account", required = true, paramLabel = "N", description = "Account 0 collects the fees.")
    long account;

    @Override
    public void run() {
        if (account < 0) {
            throw new CommandException("--account cannot be negative");
        }
        Search search = period.limit(Search.of(Search.Topic.ACCOUNT, account, 0));
        try (History history = Clients.history(dir.open())) {
            History.Moment now = history.wholeBefore(search.toStamp(), Accounts.range(account, account));
            try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("postings", 0))) {
                Statement statement = new Statement(now.listing(), out);
                // A search of its own, since a long uncross from before the period can be booked after its first
                // posting.
                if (search.fromStamp() > 0) {
                    Search earlier = Search.of(Search.Topic.STATEMENT, account, 0)
                            .between(search.fromStamp(), search.fromStamp());
                    now.readPostings(earlier, statement::add);
                }
                now.readPostings(search, statement::add);
                statement.close();
            }
        }
    }

    private final class Statement {
        private final Listing listing;
        private final CsvOutput out;
        private final Columns columns;
        private final Map<Integer, Long> balances = new TreeMap<>();
        private boolean opened;

        Statement(Listing listing, CsvOutput out) {
            this.listing = listing;
            this.out = out;
            columns = new Columns(listing, out);
        }

        void add(Page page) {
            page.opening().forEach((asset, units) -> balances.merge(asset, units, Math::addExact));
            page.forEachRecord((stamp, kind, record) -> record.postings((owner, asset, units) -> {
                if (owner == account) {
                    open();
                    out.number(record.timeMicros(stamp)).text(Columns.kindOf(kind, record, owner, asset, units));
                    columns.assetAndAmount(asset, units);
                    columns.amount(asset, balances.merge(asset, units, Math::addExact));
                    columns.trade(kind, record);
                    var _ = kind == LedgerRecord.TRADE && account != Listing.FEE_ACCOUNT
                            ? order(record.trade, asset)
                            : out.empty(DETAIL_COLUMNS);
                    columns.history(stamp, kind, record);
                    columns.reference(kind, record);
                    columns.key(kind, record);
                    columns.uncross(kind, record).endRow();
                }
            }));
        }

        void close() {
            open();
            totals("closing");
        }

        private CsvOutput order(LedgerTrade trade, int asset) {
            boolean taker = trade.takerAccount == account;
            Side side = taker ? trade.takerSide : trade.takerSide.opposite();
            out.number(taker ? trade.takerOrder : trade.makerOrder).text(Words.of(side));
            columns.priceAndQuantity(trade.pair, trade.price, trade.quantity);
            return asset == listing.pairs().get(trade.pair).receivedAsset(side)
                    ? columns.amount(asset, trade.fee(side))
                    : out.empty();
        }

        private void open() {
            if (!opened) {
                opened = true;
                balances.values().removeIf(units -> units == 0);
                totals("opening");
            }
        }

        private void totals(String kind) {
            balances.forEach((asset, units) -> {
                out.empty().text(kind);
                columns.asset(asset).empty();
                columns.amount(asset, units).empty(6 + DETAIL_COLUMNS).endRow();
            });
        }
    }
}
