package kestrel.cli.read;

import java.util.Locale;
import kestrel.audit.Audit;
import kestrel.audit.AuditReport;
import kestrel.cli.options.DirOption;
import kestrel.cluster.CommandException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "audit",
        description = "Waits for settlement, then checks the logs, snapshots and ledger against each other.")
public final class AuditCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Override
    public void run() {
        AuditReport report = Audit.run(dir.open().spec());
        System.out.printf(
                Locale.ROOT,
                "files:  %,d copies of services checked%n"
                        + "replay: %,d bytes of log and %,d snapshots%n"
                        + "ledger: %,d trades and %,d transfers%n"
                        + "state:  %,d balances and %,d open orders%n",
                report.copies(),
                report.replayedBytes(),
                report.snapshots(),
                report.trades(),
                report.transfers(),
                report.balances(),
                report.openOrders());
        if (report.doubtfulTrades() > 0) {
            System.out.printf(
                    Locale.ROOT,
                    "cannot be checked: whether the orders behind %,d trades, from %s on, came before the halt, freeze or change"
                            + " of fees that precedes them. Their shards matched them late, or were of a release before 0.5.0,"
                            + " which did not record that%n",
                    report.doubtfulTrades(),
                    report.firstDoubtful());
        }
        report.unchecked().forEach(what -> System.out.println("not checked: " + what));
        report.violations().forEach(violation -> System.out.println("violation: " + violation));
        if (report.violationCount() > 0) {
            throw new CommandException("the audit failed with " + report.violationCount() + " violations; the first: "
                    + report.violations().getFirst());
        }
        if (!report.passed()) {
            throw new CommandException("the audit found no violation, but is incomplete: "
                    + String.join("; ", report.unchecked()) + ". Run it again once that is mended");
        }
        System.out.println("audit passed");
    }
}
