package kestrel.cli.host;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.SiteOptions;
import kestrel.cluster.CommandException;
import kestrel.operations.Growth;
import kestrel.operations.Partitions;
import kestrel.pipeline.spec.ClusterSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "partition",
        description = "Adds a funds partition to a running cluster.",
        subcommands = PartitionCommand.Add.class)
public final class PartitionCommand {
    private PartitionCommand() {}

    @Command(name = "add", description = "Gives half of a partition's accounts to a new one while trading goes on.")
    static final class Add implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(
                names = "--hosts",
                split = ",",
                paramLabel = "HOST[/ZONE]",
                description = "Three, one for each new member. Default: loopback.")
        List<String> hosts = new ArrayList<>();

        @Option(names = "--base-port", paramLabel = "N", description = "The first of six ports. Default: free ones.")
        int basePort;

        @Option(names = "--split", paramLabel = "P", description = "The partition that gives. Default: the largest.")
        int from = -1;

        @Option(names = "--abort", description = "Undoes an interrupted run, unless the accounts have moved.")
        boolean abort;

        @Override
        public void run() {
            if (!hosts.isEmpty() && hosts.size() != ClusterSpec.MEMBERS) {
                throw new CommandException("--hosts takes three hosts");
            }
            List<Growth.Place> places = IntStream.range(0, ClusterSpec.MEMBERS)
                    .mapToObj(i -> Arguments.place(
                            hosts.isEmpty() ? "127.0.0.1" : hosts.get(i), basePort == 0 ? 0 : basePort + 2 * i))
                    .toList();
            options.change(site -> {
                Partitions partitions = new Partitions(site);
                if (abort) {
                    partitions.abort();
                    System.out.println("the new partition is called off");
                } else {
                    System.out.println("funds partition " + partitions.add(from, places) + " has its accounts");
                }
            });
        }
    }
}
