package kestrel.cli.operate;

import java.util.ArrayList;
import java.util.List;
import kestrel.audit.History;
import kestrel.cli.options.Arguments;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.history.Search;
import kestrel.protocol.Pair;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.ReverseTrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "reverse",
        description = "Undoes one trade, fees included, by new postings. The trade stays in the ledger.")
public final class ReverseCommand extends OperatorCommand {
    @Option(names = "--pair", required = true, paramLabel = "NAME", description = "The trade's pair.")
    String pairName = "";

    @Option(names = "--trade", required = true, paramLabel = "N", description = "Its trade_seq.")
    long tradeSeq;

    @Override
    void run(BlockingClient client) {
        Pair pair = Arguments.pair(client.markets().listing(), pairName);
        List<ReverseTrade> found = new ArrayList<>();
        try (History history = new History(dir.open().spec())) {
            History.Moment now = history.now(Accounts.none());
            for (Pair listed : client.markets().listing().listingsOf(pair)) {
                now.readLedger(
                        Search.of(Search.Topic.TRADE, listed.id(), tradeSeq),
                        page -> page.forEachRecord(
                                (stamp, _, record) -> found.add(ReverseTrade.of(stamp, record.trade))));
            }
        }
        if (found.isEmpty()) {
            throw new CommandException("the ledger has no trade " + tradeSeq + " of " + pair.name());
        }
        operate(client, found.getFirst());
    }
}
