package kestrel.cli.host;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PlanOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.Sizing;
import kestrel.operations.Growth;
import kestrel.pipeline.spec.ProcessSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Creates a cluster for any hosts, and prints where each process runs.")
public final class InitCommand implements Runnable {
    /** Ports that are free here say nothing of other hosts. */
    static final int BASE_PORT_FOR_HOSTS = 7400;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PlanOptions options = new PlanOptions();

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST[/ZONE]",
            description = "Processes are spread over these, with copies in different zones. Default: loopback.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--host", paramLabel = "NAME=HOST", description = "Puts one process on a host. May be repeated.")
    Map<String, String> hostOf = new LinkedHashMap<>();

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Lay the cluster out to keep this many requests a second without any one zone.")
    @Nullable
    Long rate;

    @Option(
            names = "--door-rate",
            split = ",",
            paramLabel = "DOOR=R",
            description =
                    "With --rate: the parts of it that come through fix, websocket or http. Default: all is binary.")
    Map<Sizing.TextApi, Long> doorRates = new LinkedHashMap<>();

    @Option(names = "--host-cores", paramLabel = "N", description = "With --rate: the cores of each host. Default: 4.")
    @Nullable
    Integer hostCores;

    /** {@link kestrel.cluster.ClusterFile} says when to turn this and {@code --tls} on. */
    @Option(names = "--test", description = "Allow bench and chaos to send made-up money and orders to this cluster.")
    boolean test;

    @Option(
            names = "--tls",
            negatable = true,
            description = "Encrypt every connection. Default: unless all is on loopback.")
    @Nullable
    Boolean tls;

    @Option(
            names = "--witness",
            paramLabel = "W",
            description =
                    "Where each withdrawal is recorded before it is confirmed: a folder that all funds hosts mount, or a file that names a bucket. Default, on this machine alone: D-witness.")
    @Nullable
    Path witness;

    @Override
    public void run() {
        ClusterPlan plan = options.plan();
        plan.test = test;
        plan.tls = tls;
        plan.witness = witness;
        plan.makesWitness = !test;
        hostOf.forEach((name, host) -> plan.hostOf.put(name, withoutZone(host, plan)));
        if (!hosts.isEmpty()) {
            plan.hosts = hosts.stream().map(host -> withoutZone(host, plan)).toList();
        }
        if (plan.basePort == 0 && !(hosts.isEmpty() && hostOf.isEmpty())) {
            plan.basePort = BASE_PORT_FOR_HOSTS;
        }
        if (rate != null) {
            options.size(plan, new Sizing(rate, doorRates, hostCores == null ? Sizing.CORES_PER_PROCESS : hostCores));
        } else if (hostCores != null || !doorRates.isEmpty()) {
            throw new CommandException((hostCores != null ? "--host-cores" : "--door-rate") + " goes with --rate");
        }
        ClusterFolder folder = ClusterFolder.create(dir.path, plan, options.listing(plan));
        for (ProcessSpec member : folder.members()) {
            System.out.println(member.name() + " " + member.address());
        }
        if (folder.hosts().size() > 1) {
            folder.weakSpots().forEach(spot -> Progress.say("warning: " + spot));
            if (!test && witness == null) {
                Progress.say("withdrawals will be refused until you name a witness, with kestrel venue witness W");
            }
        }
    }

    static String withoutZone(String text, ClusterPlan plan) {
        Growth.Place place = Arguments.place(text, 0);
        if (text.contains("/")
                && !plan.zoneOf.computeIfAbsent(place.host(), _ -> place.zone()).equals(place.zone())) {
            throw new CommandException(place.host() + " is given two zones");
        }
        return place.host();
    }
}
