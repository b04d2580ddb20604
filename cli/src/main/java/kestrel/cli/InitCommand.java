package kestrel.cli;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.pipeline.ProcessSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Creates a cluster for any hosts, and prints where each process runs.")
final class InitCommand implements Runnable {
    /** Ports that are free here say nothing of other hosts. */
    private static final int BASE_PORT_FOR_HOSTS = 7400;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    PlanOptions options = new PlanOptions();

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "Processes go to these in turn, and listen on them. Default: loopback.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--host", paramLabel = "NAME=HOST", description = "Puts one process on a host. May be repeated.")
    Map<String, String> hostOf = new LinkedHashMap<>();

    @Option(names = "--test", description = "Allow bench and chaos to send made-up money and orders to this cluster.")
    boolean test;

    @Override
    public void run() {
        ClusterPlan plan = options.plan();
        plan.test = test;
        plan.hostOf.putAll(hostOf);
        if (!hosts.isEmpty()) {
            plan.hosts = hosts;
        }
        if (plan.basePort == 0 && !(hosts.isEmpty() && hostOf.isEmpty())) {
            plan.basePort = BASE_PORT_FOR_HOSTS;
        }
        for (ProcessSpec member :
                ClusterFolder.create(dir.path, plan, options.listing()).members()) {
            System.out.println(member.name() + " " + member.address());
        }
    }
}
