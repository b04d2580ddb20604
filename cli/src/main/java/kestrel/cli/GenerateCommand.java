package kestrel.cli;

import kestrel.bench.Target;
import kestrel.bench.fleet.Generator;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.platform.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Sends a share of the traffic of a bench that runs on another machine.")
final class GenerateCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--join", required = true, paramLabel = "HOST:PORT", description = "The bench's --listen address.")
    String join = "";

    static Address address(String option, String text) {
        try {
            return Address.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandException(option + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void run() {
        Address director = address("--join", join);
        try (Cluster cluster = new Cluster(ClusterFolder.open(dir.path))) {
            Generator.serve(new Target(cluster), director);
        }
    }
}
