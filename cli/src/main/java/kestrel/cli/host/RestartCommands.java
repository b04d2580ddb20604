package kestrel.cli.host;

import java.util.ArrayList;
import java.util.List;
import kestrel.cli.options.SiteOptions;
import kestrel.cli.warm.WarmUp;
import kestrel.operations.Readiness;
import kestrel.operations.Restarts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands for planned stops. */
public final class RestartCommands {
    private RestartCommands() {}

    @Command(name = "hand-over", description = "Has another member lead a funds partition, with no refused order.")
    public static final class HandOver implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Option(names = "--to", paramLabel = "NAME", description = "The member to lead. Default: either follower.")
        String to = "";

        @Option(names = "--partition", paramLabel = "P", description = "Default: that of --to, or else 0.")
        int partition = -1;

        @Override
        public void run() {
            options.change(site -> {
                int chosen = partition != -1
                        ? partition
                        : to.isEmpty() ? 0 : site.process(to).partition();
                System.out.println(Restarts.handOver(site, chosen, to) + " leads funds partition " + chosen);
            });
        }
    }

    @Command(
            name = "restart",
            description =
                    "Restarts this machine's processes as others cover for them, with this release and no refused order.")
    public static final class Restart implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "NAME", description = "Default: all of this machine's.")
        List<String> names = new ArrayList<>();

        @Override
        public void run() {
            options.use(site -> Restarts.roll(site, names, WarmUp::restart));
            System.out.println("all are live again");
        }
    }

    @Command(
            name = "ready-to-stop",
            description = "Waits until the other processes can do without one, for a supervisor to stop it.")
    public static final class ReadyToStop implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "NAME", description = "The process, on any machine.")
        String name = "";

        @Override
        public void run() {
            options.use(site -> Readiness.await(site, name));
            System.out.println(name + " can stop");
        }
    }
}
