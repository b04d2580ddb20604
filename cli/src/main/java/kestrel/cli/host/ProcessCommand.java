package kestrel.cli.host;

import kestrel.cli.options.Arguments;
import kestrel.cli.options.SiteOptions;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.operations.Growth;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "process",
        description = "Adds, replaces or removes a process of a running cluster.",
        subcommands = {ProcessCommand.Add.class, ProcessCommand.Replace.class, ProcessCommand.Remove.class})
public final class ProcessCommand {
    private ProcessCommand() {}

    private static void tell(ProcessSpec process) {
        System.out.println(process.name() + " " + process.address()
                + (process.clientAddress() == null ? "" : ", clients " + process.clientAddress()));
        if (!ThisMachine.hosts(process)) {
            Progress.say("copy what kestrel pack writes for "
                    + process.address().host() + " to that host, and run kestrel up there");
        }
    }

    @Command(name = "add", description = "Adds a process, and starts it if it is on this machine.")
    static final class Add implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "ROLE", description = "gateway, matching or spare.")
        Role role = Role.SPARE;

        @Option(names = "--host", paramLabel = "HOST[/ZONE]", description = "Default: loopback.")
        String host = "127.0.0.1";

        @Option(
                names = "--base-port",
                paramLabel = "N",
                description = "The first of its five ports. Default: free ones.")
        int basePort;

        @Override
        public void run() {
            Growth.Place place = Arguments.place(host, basePort);
            options.change(site -> tell(new Growth(site).add(role, place)));
        }
    }

    @Command(
            name = "replace",
            description = "Gives a stopped process a new machine, where it copies its data from its peers.")
    static final class Replace implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "NAME", description = "The process.")
        String name = "";

        @Option(names = "--host", required = true, paramLabel = "HOST[/ZONE]", description = "The new machine.")
        String host = "";

        @Option(
                names = "--port",
                paramLabel = "N",
                description = "Its port; its others move as far. Default: as before.")
        int port;

        @Override
        public void run() {
            Growth.Place place = Arguments.place(host, port);
            options.change(site -> tell(new Growth(site).replace(name, place)));
        }
    }

    @Command(name = "remove", description = "Moves a process's twins elsewhere, and takes it out of the cluster.")
    static final class Remove implements Runnable {
        @Mixin
        SiteOptions options = new SiteOptions();

        @Parameters(paramLabel = "NAME", description = "The process.")
        String name = "";

        @Override
        public void run() {
            options.change(site -> {
                ProcessSpec process = new Growth(site).remove(name);
                System.out.println("removed " + name
                        + (ThisMachine.hosts(process)
                                ? ""
                                : "; now stop it on " + process.address().host()));
            });
        }
    }
}
