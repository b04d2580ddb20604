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

        @Option(
                names = "--order-hosts",
                split = ",",
                paramLabel = "HOST[/ZONE]",
                description = "Three, for the order log that comes with the second partition. Default: as --hosts.")
        List<String> orderHosts = new ArrayList<>();

        @Option(
                names = "--base-port",
                paramLabel = "N",
                description = "The first of six ports, or twelve with an order log. Default: free ones.")
        int basePort;

        @Option(names = "--split", paramLabel = "P", description = "The partition that gives. Default: the largest.")
        int from = -1;

        @Option(names = "--abort", description = "Undoes an interrupted run, unless the accounts have moved.")
        boolean abort;

        @Override
        public void run() {
            List<Growth.Place> places = places("--hosts", hosts, 0);
            List<Growth.Place> orderPlaces =
                    places("--order-hosts", orderHosts.isEmpty() ? hosts : orderHosts, ClusterSpec.MEMBERS);
            options.change(site -> {
                Partitions partitions = new Partitions(site);
                if (abort) {
                    partitions.abort();
                    System.out.println("the new partition is called off");
                } else {
                    System.out.println(
                            "funds partition " + partitions.add(from, places, orderPlaces) + " has its accounts");
                }
            });
        }

        private List<Growth.Place> places(String option, List<String> named, int processesBefore) {
            if (!named.isEmpty() && named.size() != ClusterSpec.MEMBERS) {
                throw new CommandException(option + " takes three hosts");
            }
            return IntStream.range(0, ClusterSpec.MEMBERS)
                    .mapToObj(i -> Arguments.place(
                            named.isEmpty() ? "127.0.0.1" : named.get(i),
                            basePort == 0 ? 0 : basePort + 2 * (processesBefore + i)))
                    .toList();
        }
    }
}
