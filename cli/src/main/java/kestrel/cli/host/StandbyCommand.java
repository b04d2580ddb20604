package kestrel.cli.host;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.SiteOptions;
import kestrel.cli.output.CsvOutput;
import kestrel.cli.output.LossRows;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.SitesView;
import kestrel.operations.Losses;
import kestrel.operations.Standby;
import kestrel.operations.StandbyLosses;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "standby",
        description = "Makes, watches and promotes a second site.",
        subcommands = {
            StandbyCommand.Init.class,
            StandbyCommand.Status.class,
            StandbyCommand.Promote.class,
            StandbyCommand.Detach.class,
            StandbyCommand.Lost.class
        })
public final class StandbyCommand {
    private StandbyCommand() {}

    static ObjectNode json(SitesView view) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("site", view.isSuperseded() ? "superseded" : view.isStandby() ? "standby" : "live")
                .put("ready", view.whyNotReady().isEmpty())
                .put("why_not_ready", view.whyNotReady().isEmpty() ? null : view.whyNotReady())
                .put("lag_ms", view.lagMillis())
                .put("attached", view.sites().isBound() && !view.isSuperseded())
                .put("hears_other_site", view.best().hearsOtherSite())
                .put("witness", view.sites().hasStandby() ? view.sites().witness() : null)
                .put("witness_trouble", view.witnessTrouble().orElse(null))
                .put("checksums_compared", view.compared());
    }

    private static void use(SiteOptions options, Consumer<Standby> work) {
        Duration timeout = options.timeout();
        try (Cluster cluster = new Cluster(options.dir.open())) {
            work.accept(new Standby(cluster, timeout));
        }
    }

    @Command(name = "init", description = "Makes the folder of a standby site for a running venue. Start it with up.")
    static final class Init implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(
                names = "--out",
                required = true,
                paramLabel = "DIR",
                description = "An empty folder, or that of the site which this one took over from.")
        Path out = Path.of("");

        @Option(
                names = "--witness",
                required = true,
                paramLabel = "PATH",
                description =
                        "A third place that both sites reach: a folder, or a file like credentials/archive.toml that names a bucket.")
        Path witness = Path.of("");

        @Option(
                names = "--hosts",
                split = ",",
                paramLabel = "HOST[/ZONE]",
                description = "Its processes are spread over these. Default: loopback, or the old site's.")
        List<String> hosts = new ArrayList<>();

        @Option(names = "--base-port", paramLabel = "N", description = "The first of its ports. Default: as for init.")
        int basePort;

        @Override
        public void run() {
            ClusterPlan plan = hosts.isEmpty() && basePort == 0 ? null : plan();
            use(options, standby -> {
                ClusterFolder made = standby.init(out, witness, plan);
                System.out.println("the standby is in " + made.path()
                        + "; start it with kestrel up. Give clients its gateways too: " + made.gateways());
                System.out.println(
                        new ArchivePlace(made)
                                .bucket()
                                .map(bucket -> "it archives to the bucket " + bucket)
                                .orElse(
                                        "it archives to " + made.archiveDir()
                                                + "; put that on storage which outlasts the site, or give it a bucket with kestrel archive"));
            });
        }

        private ClusterPlan plan() {
            ClusterPlan plan = new ClusterPlan(Layout.SMALL);
            plan.basePort = basePort == 0 ? InitCommand.BASE_PORT_FOR_HOSTS : basePort;
            if (!hosts.isEmpty()) {
                plan.hosts = hosts.stream()
                        .map(host -> InitCommand.withoutZone(host, plan))
                        .toList();
            }
            return plan;
        }
    }

    @Command(
            name = "status",
            description = "Says, at either site, how far the standby lags and whether it could be promoted.")
    static final class Status implements Runnable {
        @Mixin
        DirOption dir = new DirOption();

        @Option(names = "--json", description = "Print one line of JSON.")
        boolean json;

        @Override
        public void run() {
            try (Cluster cluster = new Cluster(dir.open())) {
                SitesView view = new Standby(cluster, Duration.ZERO).view();
                List<String> lines = view.sentences();
                System.out.println(json ? json(view) : lines.isEmpty() ? view.whyNotReady() : String.join("\n", lines));
            }
        }
    }

    @Command(
            name = "promote",
            description = "Moves the venue to this standby. The other site confirms nothing more, ever.")
    static final class Promote implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        /** Off, since it may lose acknowledged orders. It is for a live site that is lost (journal/standby.md). */
        @Option(
                names = "--force",
                description = "If the live site is silent, go on without its last orders and trades.")
        boolean force;

        @Override
        public void run() {
            use(options, standby -> {
                Venue venue = standby.promote(force);
                Listing listing = venue.listing();
                System.out.println(
                        !Standby.wasForced(venue)
                                ? "this site now runs the venue; nothing was lost"
                                : "this site now runs the venue, in the new history " + listing.history()
                                        + ". kestrel standby losses lists what it lacks"
                                        + (listing.isHalted()
                                                ? ". It takes cancels now, and orders and withdrawals after kestrel venue open"
                                                : ""));
            });
        }
    }

    @Command(
            name = "detach",
            description = "Lets transfers go on without a standby that is away, until it has caught up.")
    static final class Detach implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(names = "--for-good", description = "Forget the standby, so that the venue has one site again.")
        boolean forGood;

        /** Off, since two sites trade if the operator is wrong. It is for a standby and a witness that are both gone (journal/standby.md). */
        @Option(
                names = "--force",
                description = "Forget it even if the witness is away. Only if it was not promoted, and never will be.")
        boolean force;

        @Override
        public void run() {
            use(options, standby -> standby.detach(forGood, force));
            System.out.println(
                    forGood || force
                            ? "the venue no longer has a standby"
                            : "the standby is detached, and cannot be promoted until it has caught up");
        }
    }

    @Command(name = "losses", description = "Lists, as CSV, what the old site acknowledged and this one lacks.")
    static final class Lost implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(
                names = "--old",
                required = true,
                paramLabel = "DIR",
                description = "The old site's folder, with its data and archive.")
        Path old = Path.of("");

        @Override
        public void run() {
            options.use(site -> {
                Losses losses = StandbyLosses.find(site, old);
                try (CsvOutput out = CsvOutput.toStandardOutput(Losses.HEADER)) {
                    LossRows.write(losses, out);
                }
            });
        }
    }
}
