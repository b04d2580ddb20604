package kestrel.cli.read;

import java.util.Locale;
import java.util.concurrent.Callable;
import kestrel.audit.Audit;
import kestrel.audit.AuditReport;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.operations.StoredStates;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "audit",
        description = {
            "Waits for settlement, then checks the logs, snapshots and ledger against each other.",
            "Exits with 1 if it finds a violation, and otherwise with 3 if there is anything that it could not check."
        })
public final class AuditCommand implements Callable<Integer> {
    private static final int NOT_CHECKED = 3;

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Print one line of JSON.")
    boolean json;

    @Option(
            names = "--reviewed-before",
            paramLabel = "TIME",
            description = "You have reviewed the records before this time that no audit can judge, so they fail none.")
    @Nullable
    String reviewedBefore;

    @Override
    public Integer call() {
        long reviewed = reviewedBefore == null ? 0 : PeriodOptions.stamp("--reviewed-before", reviewedBefore);
        ClusterFolder folder = dir.open();
        AuditReport report = withBackups(audit(folder.spec(), reviewed), folder);
        if (json) {
            System.out.println(json(report));
        } else {
            print(report);
        }
        return switch (report.result()) {
            case PASSED -> 0;
            case VIOLATION ->
                throw new CommandException("the audit failed with " + report.violationCount()
                        + " violations; the first: " + report.violations().getFirst());
            case NOT_CHECKED -> {
                System.err.println("kestrel: the audit found no violation, but is incomplete. Not checked: "
                        + String.join("; ", report.unchecked()));
                yield NOT_CHECKED;
            }
        };
    }

    private static AuditReport audit(ClusterSpec spec, long reviewedBefore) {
        try {
            return Audit.run(spec, reviewedBefore);
        } catch (CommandException e) {
            return AuditReport.ofNothing(String.valueOf(e.getMessage()));
        }
    }

    /** Only once the rest has passed, which shows that the archive does not hang. */
    private static AuditReport withBackups(AuditReport report, ClusterFolder folder) {
        return report.passed() ? StoredStates.addTo(report, folder) : report;
    }

    private static void print(AuditReport report) {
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
        if (report.reviewed() > 0) {
            System.out.printf(Locale.ROOT, "left to your review: %,d trades or withdrawals%n", report.reviewed());
        }
        report.unchecked().forEach(what -> System.out.println("not checked: " + what));
        report.violations().forEach(violation -> System.out.println("violation: " + violation));
        if (report.passed()) {
            System.out.println("audit passed");
        }
    }

    private static ObjectNode json(AuditReport report) {
        ObjectNode root = JsonNodeFactory.instance
                .objectNode()
                .put("result", Words.of(report.result()))
                .put("violation_count", report.violationCount());
        report.violations().forEach(root.putArray("violations")::add);
        report.unchecked().forEach(root.putArray("not_checked")::add);
        return root.put("doubtful", report.doubtful())
                .put("reviewed", report.reviewed())
                .put("copies", report.copies())
                .put("replayed_bytes", report.replayedBytes())
                .put("snapshots", report.snapshots())
                .put("trades", report.trades())
                .put("transfers", report.transfers())
                .put("balances", report.balances())
                .put("open_orders", report.openOrders());
    }
}
