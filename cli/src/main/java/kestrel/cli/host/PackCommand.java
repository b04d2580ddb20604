package kestrel.cli.host;

import java.nio.file.Path;
import kestrel.cli.options.DirOption;
import kestrel.cluster.HostFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pack", description = "Writes the folder that one host needs, without the operator's keys.")
public final class PackCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Parameters(paramLabel = "HOST", description = "A host of the cluster file.")
    String host = "";

    @Option(names = "--to", required = true, paramLabel = "FOLDER", description = "A new folder.")
    Path to = Path.of("");

    /** Off, since a host that joins a running cluster must start empty. */
    @Option(names = "--first-start", description = "Adds the host's data, as init or restore has just made it.")
    boolean firstStart;

    @Override
    public void run() {
        HostFolder.write(dir.open(), host, firstStart, to);
        System.out.println("copy " + to + " to " + host + ", and run kestrel up there");
    }
}
