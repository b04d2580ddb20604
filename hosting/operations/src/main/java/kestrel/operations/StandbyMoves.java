package kestrel.operations;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import kestrel.cluster.Cluster;
import kestrel.cluster.SitesView;
import kestrel.cluster.ThisMachine;
import kestrel.pipeline.spec.ProcessSpec;

/**
 * When {@code up} starts a standby's process on a new machine, tells the standby's running members its new address.
 * They read their own cluster files only at their start, and can log nothing until the site is promoted.
 */
public final class StandbyMoves {
    private StandbyMoves() {}

    /** Before this host's processes are started. One that has its data and does not run may be on the machine that was given up. */
    public static void announce(Cluster cluster, Duration timeout) {
        List<ProcessSpec> arrivals = ThisMachine.members(cluster.folder()).stream()
                .filter(process ->
                        Files.notExists(cluster.folder().dataDir(process.name()).resolve("log"))
                                || cluster.processes().pid(process.name()).isPresent())
                .toList();
        List<ProcessSpec> moved = cluster.dialledElsewhere(arrivals);
        if (!moved.isEmpty() && cluster.sites().filter(SitesView::isStandby).isPresent()) {
            try (Site site = new Site(cluster, timeout)) {
                moved.forEach(process -> LostMember.relocate(site, process));
            }
        }
    }
}
