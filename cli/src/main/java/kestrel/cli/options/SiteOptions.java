package kestrel.cli.options;

import java.time.Duration;
import java.util.function.Consumer;
import kestrel.cluster.Cluster;
import kestrel.cluster.CommandException;
import kestrel.cluster.SitesView;
import kestrel.operations.Site;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What commands that change a running cluster share, as a {@code @Mixin}. */
public final class SiteOptions {
    @Mixin
    public DirOption dir = new DirOption();

    @Option(names = "--timeout", paramLabel = "S", description = "How long to wait for each step. Default: 180.")
    double timeoutSeconds = 180;

    public Duration timeout() {
        return Arguments.seconds("--timeout", timeoutSeconds);
    }

    /** For a change that the funds log must record. */
    public void change(Consumer<Site> work) {
        use(site -> {
            if (site.isStandby()) {
                throw new CommandException(SitesView.ONLY_FOLLOWS);
            }
            work.accept(site);
        });
    }

    public void use(Consumer<Site> work) {
        Duration timeout = timeout();
        try (Cluster cluster = new Cluster(dir.open());
                Site site = new Site(cluster, timeout)) {
            work.accept(site);
        }
    }
}
