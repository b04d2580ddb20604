package kestrel.cli.host;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.SiteOptions;
import kestrel.cluster.CommandException;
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

        @Parameters(
                paramLabel = "NAME",
                arity = "1..2",
                description = "The process, or two members of one funds partition.")
        List<String> names = new ArrayList<>();

        @Option(
                names = "--host",
                required = true,
                split = ",",
                paramLabel = "HOST[/ZONE]",
                description = "The new machine of each.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--port",
                split = ",",
                paramLabel = "N",
                description = "The port of each; its others move as far. Default: as before.")
        List<Integer> ports = new ArrayList<>();

        @Override
        public void run() {
            if (names.size() > 2
                    || hosts.size() != names.size()
                    || (!ports.isEmpty() && ports.size() != names.size())) {
                throw new CommandException(
                        "name one or two processes, with a --host for each, and a --port for each or none");
            }
            List<Growth.Place> places = IntStream.range(0, names.size())
                    .mapToObj(i -> Arguments.place(hosts.get(i), ports.isEmpty() ? 0 : ports.get(i)))
                    .toList();
            options.change(site -> {
                if (names.size() == 1) {
                    tell(new Growth(site).replace(names.getFirst(), places.getFirst()));
                } else {
                    new Growth(site).replaceTwo(names, places).forEach(ProcessCommand::tell);
                }
            });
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
