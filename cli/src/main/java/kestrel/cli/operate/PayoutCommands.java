package kestrel.cli.operate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.audit.ProgressTimeout;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Asset;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.payout.Payout;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Commands for the withdrawals that the witness has, and that a restore undid. */
final class PayoutCommands {
    private static final String HEADER = "id,account,asset,amount,reference,shortfall";

    /** A payout, with what its account lacks for it once the earlier ones have been booked. */
    private record Owed(Payout payout, long shortUnits) {}

    private record Holding(long account, String asset) {}

    private record Pass(long booked, List<Owed> left, boolean awaitsSettlement) {}

    private PayoutCommands() {}

    @Command(
            name = "unbooked",
            description = "Prints the withdrawals that the witness has and this venue has yet to book, as CSV.")
    static final class Unbooked extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            print(pass(client, false).left);
        }
    }

    @Command(
            name = "rebook",
            description =
                    "After a restore: claims the witness, books the withdrawals that were undone, and prints any that are short.")
    static final class Rebook extends OperatorCommand {
        @Mixin
        SupersedeOption supersede = new SupersedeOption();

        @Override
        void run(BlockingClient client) {
            Venue venue = client.venue();
            if (venue.witness().drill()) {
                // A drill rehearses every step of a restore, so none may fail.
                Progress.say("this venue is a drill, so it claims no witness and has nothing to book");
                print(List.of());
                return;
            }
            if (!venue.witness().exists()) {
                throw new CommandException(
                        "the venue has no witness, so it knows of no payouts; see kestrel venue witness");
            }
            supersede.claim(client);
            ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
            long booked = 0;
            Pass pass;
            do {
                pass = pass(client, true);
                booked += pass.booked;
            } while (pass.awaitsSettlement && patience.waitMore(booked));
            Progress.say("booked " + booked + " withdrawals");
            print(pass.left);
            if (!pass.left.isEmpty()) {
                throw new CommandException(
                        pass.left.size() + " withdrawals that were paid are not booked, and their accounts stay frozen."
                                + " Deposit what was lost, or the shortfall, and run this again");
            }
        }
    }

    private static Pass pass(BlockingClient client, boolean books) {
        long booked = 0;
        boolean awaitsSettlement = false;
        List<Owed> left = new ArrayList<>();
        Map<Holding, Long> spare = new HashMap<>();
        int partitions = client.venue().listing().partitions();
        for (int partition = 0; partition < partitions; partition++) {
            long from = 0;
            do {
                Reply.Unbooked page = client.rebook(partition, books, from);
                booked += page.booked();
                for (int i = 0; i < page.left().size(); i++) {
                    Payout payout = page.left().get(i);
                    long available = page.available().get(i);
                    awaitsSettlement |= available >= payout.units();
                    Holding holding = new Holding(
                            payout.account(), payout.source().asset().name());
                    long has = spare.getOrDefault(holding, available);
                    spare.put(holding, Math.max(0, has - payout.units()));
                    left.add(new Owed(payout, Math.max(0, payout.units() - has)));
                }
                from = page.next();
            } while (from != 0);
        }
        return new Pass(booked, left, awaitsSettlement);
    }

    private static void print(List<Owed> rows) {
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER)) {
            for (Owed row : rows) {
                Payout payout = row.payout;
                Asset asset = payout.source().asset();
                // Custody knows one that was booked by hand under an id that is lost.
                (payout.source().isOnlyBooked()
                                ? out.empty()
                                : out.text(payout.id().toString()))
                        .number(payout.account())
                        .text(asset.name())
                        .text(asset.text(payout.units()));
                out.anyText(payout.source().reference())
                        .text(asset.text(row.shortUnits))
                        .endRow();
            }
        }
    }
}
