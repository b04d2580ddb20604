package kestrel.cli.host;

import kestrel.cli.options.DirOption;
import kestrel.cluster.LocalProcesses;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops the cluster's processes on this machine, and keeps their data.")
public final class DownCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Override
    public void run() {
        System.out.println("stopped " + new LocalProcesses(dir.open()).stopAll() + " processes");
    }
}
